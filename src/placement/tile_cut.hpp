// Makes a pool's cut of a field whose tiles have owners, from the nodes' reports: it places the members on
// the nodes, chooses the bricks to shed, and divides those into compact blocks among the nodes with room.
#pragma once

#include "placement/pools.hpp"
#include "placement/shedding.hpp"
#include "placement/tile_deal.hpp"

namespace tidewright::placement {

// It refers to all that it is given.
class TileCutter {
 public:
  // `shares` are the nodes that may step, in order of id. There is one at least.
  TileCutter(const job::Plan& plan, const Pool& pool, const membership::View& view,
             std::span<const Share> shares)
      : plan_(plan), pool_(pool), view_(view), shares_(shares) {}

  void add(NodeId node, const job::Workload& workload);

  // Costs are those of the busiest node, for each thread.
  struct Proposal {
    job::Cut cut;  // with no version
    double cost_s = 0, cost_now_s = 0;
    bool moves_members = false;  // to their first owners, or to others
  };
  // Nothing if no member has particles.
  std::optional<Proposal> propose(const job::Cut& before, bool may_move_members);

 private:
  struct Holding {
    field::BrickIndex brick;
    NodeId node;
    double stepping;
  };
  struct Member {
    std::vector<Holding> holdings;
    std::map<NodeId, double> unlisted;       // the stepping that reports did not give by brick
    std::vector<double> steps_ns, loadings;  // as in job::MemberWork, from each node
    double loading = 0;                      // the median
  };

  static void price(Member& member);
  std::map<std::uint32_t, job::NodeSpan> place_members(const job::Cut& before, bool may_move) const;
  // Also adds to `costs_now` what the nodes would spend if the particles stayed where they are.
  void list_bricks(std::uint32_t member, const job::Ownership& owners, std::vector<OwnedBrick>& bricks,
                   std::map<NodeId, double>& costs_now) const;
  // Changes the owners of `bricks` too.
  void deal_tiles(const job::Cut& before, const std::map<NodeId, double>& unlisted,
                  std::span<OwnedBrick> bricks, job::Cut& cut) const;
  void divide(const Shedding& shedding, const job::Cut& before, job::Cut& cut) const;

  const job::Plan& plan_;
  const Pool& pool_;
  const membership::View& view_;
  std::span<const Share> shares_;
  std::map<std::uint32_t, Member> work_;
  bool shares_wind_ = false;
  std::uint32_t windows_left_ = 0;
};

}  // namespace tidewright::placement

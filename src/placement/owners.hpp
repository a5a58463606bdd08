// Who owns each brick of one job, and who else may serve it, in one view of the cluster.
#pragma once

#include <map>
#include <span>

#include "field/brick.hpp"
#include "job/activity.hpp"
#include "membership/view.hpp"
#include "placement/blocks.hpp"
#include "placement/teams.hpp"

namespace tidewright::placement {

class Owners {
 public:
  static constexpr std::size_t circle_max = 64;

  // The nodes that serve one member: its whole team, or a crew or a group within it.
  struct Servers {
    Team team;
    std::span<const std::uint16_t> blocks;  // by brick, counted from the team's first node
    std::vector<NodeId> present;            // of the team; or of the cluster, if the team is depleted
    std::vector<NodeId> circle;             // those of them that this node may use as replicas
    bool depleted = false;
  };

  Owners(const field::Bricks& bricks, std::uint32_t teams, std::uint32_t crew_size)
      : bricks_(bricks), teams_(teams), crew_size_(crew_size) {}

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void set_block_sizes(const job::BlockSizes& sizes);
  // These last until either is set again.
  const Servers& servers_of(std::uint32_t member) { return servers_in(member, crew_of(member), sizes_); }
  // The part of the team that is in this node's group, as if it were all of it.
  const Servers& group_of(std::uint32_t member);
  Team team_of(std::uint32_t member) const { return allotment_of(member).team(); }
  NodeId owner(const Servers& servers, std::uint32_t member, field::BrickIndex brick) const;
  bool relies_on(std::uint32_t member, NodeId node);

 private:
  Allotment allotment_of(std::uint32_t member) const {
    return placement::allotment_of(member, teams_, view_->members.size());
  }
  Team crew_of(std::uint32_t member) const {
    return placement::crew_of(self_, team_of(member), crews_in(team_of(member), crew_size_));
  }
  const Servers& servers_in(std::uint32_t member, Team team, const job::BlockSizes& sizes);

  const field::Bricks& bricks_;
  std::uint32_t teams_, crew_size_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  job::BlockSizes sizes_;
  std::map<std::pair<Allotment, Team>, Servers> servers_;
  // By the team's threads and sizes. Cutting is dear, and most new views change only who is present.
  std::map<std::vector<Share>, std::vector<std::uint16_t>> blocks_;
};

// The same on every node.
inline std::uint64_t scatter(std::uint32_t member, field::BrickIndex brick) {
  std::uint64_t bits = (std::uint64_t{member} << 32 | brick) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  return bits ^ bits >> 31;
}

}  // namespace tidewright::placement

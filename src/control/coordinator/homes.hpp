// Sees that each shard of one job that lacks a leg has one living home, and no other shard has any.
#pragma once

#include <boost/container/small_vector.hpp>

#include "control/coordinator/catalog.hpp"
#include "control/coordinator/census.hpp"
#include "control/messages.hpp"
#include "placement/pools.hpp"

namespace tidewright::control {

using OrdersByNode = std::map<NodeId, Orders>;
// A shard's rows of the seed file, or nothing if they cannot be had just now.
using SeedSource = std::function<std::optional<ledger::SeedHolders>(std::uint32_t shard)>;

class Homes {
 public:
  // Only the job's outline is needed: how it is cut into members, shards and legs.
  Homes(JobId id, const job::Job& outline);

  // The shards that a node says it is home to.
  void report(NodeId node, const std::vector<std::uint32_t>& shards, const Census& census);
  // Whether it holds so many rows of the seed file, for shards that have not begun, that it is to get no
  // more.
  void set_stocked(NodeId node, bool is_stocked);
  void forget(NodeId node);
  // No node traces the job any more, so what is known of its homes only takes memory.
  void clear();
  // Its next home traces it from the seeds: some leg lies only where no other disk can get it.
  void start_afresh(std::uint32_t shard) { shards_.edit(shard).afresh = true; }

  // A move loses the leg in hand, so a home is left alone until it has been slow for as long as a leg took
  // by then. Otherwise slowness that wanders from node to node would throw away every leg.
  void set_leg_time(Duration leg_time) { leg_time_ = leg_time; }
  // After the sums of a job have waited long for a shard, asks its home whether it has passed the leg that
  // the catalog lacks. `still` is the time for which nothing of the job has moved.
  void recall_hindmost(Duration still, const Catalog& catalog, const Census& census, const SeedSource& seeds,
                       OrdersByNode& orders);
  // The orders must leave in the next pulse. Returns the number of shards given a home.
  std::size_t reconcile(const Catalog& catalog, const Census& census, const placement::Pools& pools,
                        const SeedSource& seeds, OrdersByNode& orders);

  // Whether a living node is its home, or was a moment ago, so that its copies may be on their way.
  bool is_tended(std::uint32_t shard, const Census& census) const;
  // Whether, at the last reconciliation, some shard had lacked a leg behind later ones for a while.
  bool has_holes() const { return has_holes_; }
  // Whether, likewise, some shard of particles had to wait until others have finished.
  bool lacks_room() const { return lacks_room_; }

 private:
  struct Shard {
    boost::container::small_vector<NodeId, 2> homes;  // by their own account
    NodeId chosen = no_node;                          // the last to be ordered, or to be preferred to another
    // The last home that lost it by starting anew, and the same if that was twice running.
    NodeId lost_by = no_node, shunned = no_node;
    std::uint32_t chosen_leg = 0;
    bool ordered = false;  // and not yet seen at work
    Duration chosen_at{};
    Duration left_at{};                // when a home last left it
    std::optional<Duration> holed_at;  // since when it has lacked a leg behind later ones
    Duration recalled_at{};
    std::optional<Duration> slow_until;  // if it has a slow home: until when that is taken to be passing
    bool afresh = false;
    std::optional<Duration>
        remade_since;           // when it was first ordered for a done job, if it still lacks a leg
    Duration slowness_borne{};  // for how long after `chosen_at` a slow home may keep it
  };
  class Chooser;

  void note_failing_nodes(const Census& census);
  bool can_be_home_to_itself(const placement::Pool& pool, const membership::View& view) const;
  bool cluster_has_grown(std::size_t present, Duration now);
  bool needs_home(const Shard& shard, const Census& census, bool anyone_present) const;
  void release(std::uint32_t index, const Census& census, OrdersByNode& orders) const;
  static void bear_slowness_longer(Shard& shard, const Census& census);
  void abandon_extra_homes(std::uint32_t index, const Catalog& catalog, const Census& census,
                           OrdersByNode& orders);
  void recall_to_hole(std::uint32_t index, const Catalog& catalog, const Census& census,
                      const SeedSource& seeds, OrdersByNode& orders);
  void recall(std::uint32_t index, std::uint32_t end_leg, const Catalog& catalog, const Census& census,
              const SeedSource& seeds, OrdersByNode& orders);
  std::vector<bool> members_that_wait(const Catalog& catalog) const;
  std::vector<bool> members_whose_sums_wait(const Catalog& catalog) const;
  std::vector<std::uint32_t> ends_of_rounds(const Catalog& catalog) const;
  bool has_a_home_of_sums(std::uint32_t member) const;
  std::uint32_t first_to_trace(std::uint32_t index, const Catalog& catalog) const;
  std::optional<ledger::TraceOrder> order_for(std::uint32_t index, const Catalog& catalog,
                                              const Census& census, const SeedSource& seeds) const;

  JobId id_;
  const job::Job& outline_;
  Sparse<Shard> shards_;
  std::vector<std::uint32_t> foremost_legs_;  // by member: the most that any shard has stored
  std::map<NodeId, std::vector<std::uint32_t>> reported_;
  std::optional<std::size_t> dealt_among_;  // the fewest present nodes among which shards have been dealt
  std::size_t present_ = 0;
  Duration present_since_{}, leg_time_{};
  std::set<NodeId> stocked_;
  // Present, but probably not for long. They are no growth, and get no shard that has lost a home, if others
  // can.
  std::set<NodeId> failing_;
  Duration began_at_{};
  bool has_holes_ = false, lacks_room_ = false;
};

}  // namespace tidewright::control

// A job's nodes and members fall into pools. A member's tiles, homes and particles stay in its pool, and each
// pool is surveyed and cut by itself, so one machine's trouble reaches no other pool.
//
// Seats lie zone by zone, and go to the pools in turn. So a pool is spread over the zones, and a new seat
// changes only one. Pools follow from the plan, the view and the job's sector, but the coordinator may join
// some.
#pragma once

#include <span>

#include "job/first_spans.hpp"
#include "job/job.hpp"
#include "job/sector.hpp"
#include "membership/view.hpp"

namespace tidewright::placement {

struct Pool {
  std::vector<NodeId> nodes;  // in order, with those that are absent or have no seat
  Seats seats;
  // The job traces `all_places` members at once, and one that waits its turn has the place of an earlier one.
  std::uint32_t all_places = 1;
  std::vector<std::uint32_t> places;  // in order

  // The whole sector as one pool. A sector that has no dealt seat stands for the cluster.
  static Pool of_all(std::uint32_t places, const membership::View& view, job::Sector sector = {});

  bool has(NodeId node) const { return std::ranges::binary_search(nodes, node); }
  job::FirstSpans first_spans() const { return {static_cast<std::uint32_t>(places.size()), seats.dealt}; }
  // The number by which those spans know one of its members.
  std::uint32_t rank_of(std::uint32_t member) const;
};

class Pools {
 public:
  Pools() = default;
  // `joined` gives each pool the number of the one that has taken it in, or its own. It is ignored unless it
  // has an entry for every pool.
  Pools(const job::Job& outline, const membership::View& view, std::span<const std::uint32_t> joined = {},
        job::Sector sector = {});

  // Among them are those that were taken in, which have no nodes and no places.
  std::uint32_t count() const { return pools_.size(); }
  const Pool& operator[](std::uint32_t pool) const { return pools_[pool]; }
  const Pool& all() const { return all_; }
  std::uint32_t of_member(std::uint32_t member) const { return of_place_[member % of_place_.size()]; }
  // A node outside the sector is in no pool, but hears the news of this one.
  std::uint32_t of_node(NodeId node) const { return node < of_node_.size() ? of_node_[node] : of_place_[0]; }

 private:
  Pool all_;
  std::vector<Pool> pools_;
  std::vector<std::uint32_t> of_place_, of_node_;
};

}  // namespace tidewright::placement

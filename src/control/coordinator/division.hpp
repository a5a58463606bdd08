// How one job is divided among the nodes: its pools, and the surveys and cuts of each. A pool that has far
// more left than the others, or no node to do it, takes in those that have least.
#pragma once

#include <spdlog/logger.h>

#include "control/coordinator/census.hpp"
#include "placement/balancer.hpp"

namespace tidewright::control {

// The outline and the log must outlive it.
class Division {
 public:
  Division(JobId id, const job::Job& outline, spdlog::logger& log) : id_(id), outline_(outline), log_(log) {}

  // Until it is known, the pools are those of the whole cluster.
  void set_sector(std::optional<job::Sector> sector);
  const placement::Pools& pools(const membership::View& view);
  void report(NodeId node, const job::Workload& workload, const membership::View& view);
  void forget(NodeId node);

  // It rises whenever the living nodes of the member's pool have all reported afresh.
  std::uint32_t survey_of(std::uint32_t member) const { return parts_[pools_.of_member(member)].survey; }

  // For how long the sector's threads would step what is left, at the costs that nodes have measured.
  double stepping_left_s(const membership::View& view);

  bool owes_first_cut(const membership::View& view);
  // For a pulse that is about to leave. With `only_present`, slow nodes lose their blocks whatever that
  // costs.
  job::PoolNews review(const Census& census, bool only_present);

 private:
  struct Part {
    placement::Balancer balancer;
    std::uint32_t survey = 0, surveys_behind = 0;
    Duration survey_began_at{};
  };
  struct Node {
    std::uint32_t cut = 0;
    std::vector<std::uint32_t> pools;  // whose balancers have its report
  };

  void survey(std::uint32_t pool, const Census& census, bool only_present);
  void join_pools(const Census& census);

  JobId id_;
  const job::Job& outline_;
  spdlog::logger& log_;
  std::optional<std::uint64_t> view_version_;  // from which pools_ follows
  std::optional<job::Sector> sector_;
  placement::Pools pools_;
  std::vector<std::uint32_t> joined_;
  std::vector<Part> parts_;  // by pool
  std::map<NodeId, Node> nodes_;
  std::uint32_t version_ = 0;  // of the latest cut, by this coordinator or an earlier one
};

}  // namespace tidewright::control

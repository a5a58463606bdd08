// Starts etcd's members so that none votes with less than it has acknowledged. If the others have a
// quorum, a member gives up its seat and its data, and rejoins as a learner. If not, start_rule.hpp decides.
#pragma once

#include <spdlog/logger.h>

#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {

class Warden {
 public:
  // A fresh sighting of every member of the cluster, or why there is none.
  using Survey = std::function<Result<std::vector<Sighting>>()>;

  // `wards` are the members that are ours to start.
  Warden(platform::EventLoop& loop, const platform::ClusterFile& cluster, std::span<EtcdMember> wards,
         Survey survey, spdlog::logger& log);

  // Does what can be done now. Succeeds once every ward that is not paused votes in a quorum.
  // `unavailable` says what it is waiting for: call it again.
  Result<> tend();

 private:
  Result<> tend_with_quorum(EtcdMember& ward, std::size_t through);
  Result<> rejoin(EtcdMember& ward, std::size_t through);
  Result<> tend_without_quorum();
  std::vector<Seat> settled_seats(const std::vector<Sighting>& members);

  EtcdAdmin admin_;
  std::size_t member_count_;
  std::span<EtcdMember> wards_;
  Survey survey_;
  spdlog::logger& log_;
  std::optional<std::chrono::steady_clock::time_point> greatest_running_since_;
};

// Tends all the members, which are on this machine, until they are well or a minute has passed.
Result<> start_local_etcd(const platform::ClusterFile& cluster, std::span<EtcdMember> members,
                          spdlog::logger& log);

}  // namespace tidewright::deploy

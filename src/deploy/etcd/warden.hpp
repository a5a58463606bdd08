// Starts etcd's members so that none votes with less than it has acknowledged. If the others have a
// quorum, rejoin.hpp says how. If not, start_rule.hpp decides. A member that is found damaged is replaced.
#pragma once

#include <spdlog/logger.h>

#include <map>
#include <set>

#include "deploy/etcd/audit.hpp"
#include "deploy/etcd/courier.hpp"
#include "deploy/etcd/rejoin.hpp"
#include "deploy/etcd/surveyor.hpp"

namespace tidewright::deploy {

class Warden {
 public:
  // `wards` are the members that are ours to start. Unless that is all, it needs a surveyor and a courier.
  Warden(platform::EventLoop& loop, const platform::ClusterFile& cluster, std::span<EtcdMember> wards,
         spdlog::logger& log, Surveyor* surveyor = nullptr, Courier* courier = nullptr);

  // Does what can be done now. Succeeds while every ward that is not paused votes in a quorum, and has been
  // checked. `unavailable` says what it is waiting for: call it again. Other errors need a person.
  // If all wards vote, it calls `on_votes` before it checks them, which may take minutes.
  Result<> tend(const std::function<void()>& on_votes = {});
  bool has_twin() const { return rejoiner_.has_twin(); }
  // The same, once that member is known to be in a quorum.
  Result<> tend_through(std::size_t through, const std::function<void()>& on_votes = {});

 private:
  using Time = std::chrono::steady_clock::time_point;

  Result<> tend_with_quorum(EtcdMember& ward, std::size_t through);
  Result<> admit(EtcdMember& ward, std::size_t through);
  bool reaches_leader(std::size_t through);
  void depose_if_stalled(EtcdMember& ward);
  Result<> inspect();
  Result<> replace_if_damaged(EtcdMember& ward, const Audit& audit);
  Result<> tidy(EtcdMember& ward, const Audit& audit);

  Result<> tend_without_quorum();
  // A fresh sighting of every member of the cluster, or why there is none.
  Result<std::vector<Sighting>> survey();
  Result<> stop_if_it_cannot_vote(EtcdMember& ward);
  Result<std::vector<Seat>> settled_seats(const std::vector<Sighting>& members);
  bool reaches_every_greatest_log(const std::vector<Sighting>& members);
  Result<> copy_greatest_log(EtcdMember& ward, const std::vector<Sighting>& members,
                             const std::vector<Seat>& seats, const Courier::Way& way);
  bool copies_from_afar(const std::vector<Sighting>& members);
  Result<> prepare_to_be_filled(EtcdMember& ward, const Sighting& source, std::uint64_t database_bytes);
  bool is_stuck(const std::vector<Sighting>& members);
  Result<> carry_out(Start start, EtcdMember& ward, const std::vector<Sighting>& members,
                     const std::vector<Seat>& seats);
  Result<> explain_wait(const std::vector<Sighting>& members);

  EtcdAdmin admin_;
  std::size_t member_count_;
  std::span<EtcdMember> wards_;
  spdlog::logger& log_;
  Surveyor* surveyor_;
  Courier* courier_;
  Rejoiner rejoiner_;
  Time inspection_due_;
  std::set<std::size_t> unreached_;  // by large packets, when they were last tried

  struct Progress {
    pid_t admitted = 0;  // the process that was last seen to vote
    std::optional<Time> behind_since;
    unsigned stops = 0;
    pid_t learner = 0;  // the process that has called itself a learner, without a quorum
    Time learner_since;
    Time trial_due = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  };
  std::map<std::size_t, Progress> progress_;  // by member

  // Since there was last a quorum.
  struct Outage {
    Time began = std::chrono::steady_clock::now(), last_change = began;
    std::optional<Time> greatest_running_since;
    std::vector<std::pair<bool, LogEnd>> last_seen;
    unsigned stops = 0;
    std::size_t source = 0;                    // the holder of the greatest log that last told the seats
    std::vector<Sighting> as_source_answered;  // for the first time; empty if it does not now
    std::vector<Sighting> as_seats_were_told;  // likewise, by a holder's sighting
    bool out_of_reach = false;                 // no holder answered when they were last asked
  };
  std::optional<Outage> outage_;
};

// Tends all the members, which are on this machine, until they are well, or need a person, or a minute has
// passed.
Result<> start_local_etcd(const platform::ClusterFile& cluster, std::span<EtcdMember> members,
                          spdlog::logger& log);
bool etcd_has_quorum(const platform::ClusterFile& cluster);

}  // namespace tidewright::deploy

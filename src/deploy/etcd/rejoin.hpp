// How a member that has stopped comes back while the others have a quorum: it gives up its seat and its data,
// and copies the leader's as a learner. It gives up neither until nothing is known to stand in the way.
#pragma once

#include <spdlog/logger.h>

#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {

class Rejoiner {
 public:
  Rejoiner(EtcdAdmin& admin, spdlog::logger& log) : admin_(admin), log_(log) {}

  // Succeeds if the ward has been started. `through` has just been in a quorum.
  Result<> rejoin(EtcdMember& ward, std::size_t through);
  // Whether it has found that a ward's seat is in use.
  bool has_twin() const { return has_twin_; }

 private:
  Result<> check_no_twin(const EtcdMember& ward, std::size_t through, std::uint64_t leader,
                         const std::vector<Seat>& seats);
  Result<> await_others(const EtcdMember& ward, std::size_t through, const std::vector<Seat>& seats);
  Result<> check_leader(EtcdMember& ward, std::uint64_t leader, const std::vector<Seat>& seats);
  Result<> change_seat(const EtcdMember& ward, std::size_t through, std::vector<Seat>& seats);

  EtcdAdmin& admin_;
  spdlog::logger& log_;
  bool has_twin_ = false;
  std::vector<Seat> seats_seen_;
  std::chrono::steady_clock::time_point seats_seen_since_;
};

}  // namespace tidewright::deploy

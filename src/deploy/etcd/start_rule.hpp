// Which members of etcd may start when there is no quorum to rejoin.
//
// Nobody can tell from a disk that it is an old copy. A member that has forgotten what it acknowledged,
// together with one that missed it, is a majority, and would elect a leader without it. But what was
// acknowledged is in the greatest log, if any member that had it still does. So all logs are compared
// first, and those who lack the greatest are never allowed to be a majority among themselves.
#pragma once

#include <span>
#include <vector>

#include "deploy/etcd/raft_log.hpp"

namespace tidewright::deploy {

struct Sighting {
  bool running = false;
  bool damaged = false;  // its log cannot be read, or etcd keeps failing to start on it
  LogEnd log;

  void serialize(auto& archive) { archive(running, damaged, log); }
};

enum class Start : std::uint8_t {
  wait,
  new_cluster,
  own_disk,
  blank,  // in its old place but with no data, to be filled by the member that has the greatest log
};

LogEnd greatest_log(std::span<const Sighting> members);

// For each member, given a sighting of every one. `voters` says which of them vote, according to a
// running member that has the greatest log; it is empty if that is not known yet.
std::vector<Start> choose_starts(std::span<const Sighting> members, const std::vector<bool>& voters);

}  // namespace tidewright::deploy

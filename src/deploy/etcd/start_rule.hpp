// Which members of etcd may start when there is no quorum to rejoin.
//
// Nobody can tell from a disk that it is an old copy. A member that has forgotten what it acknowledged,
// together with one that missed it, is a majority, and would elect a leader without it. But what was
// acknowledged is in the greatest log, if any member that had it still does. So all logs are compared
// first, and those who lack the greatest are never allowed to be a majority among themselves.
//
// Only logs of one founding are compared, and only those of voters: a learner can never lead.
#pragma once

#include <span>
#include <vector>

#include "deploy/etcd/raft_log.hpp"

namespace tidewright::deploy {

struct Sighting {
  bool running = false;
  bool damaged =
      false;  // its log cannot be read, its entries are wrong, or etcd keeps failing to start on it
  LogEnd log;
  std::uint64_t founding = 0;  // that its data belongs to; 0 if it has none
  std::uint64_t seat = 0;      // likewise
  std::uint64_t token = 0;     // with which it has begun to found a cluster, or would
  bool learner = false;        // by its own log
  bool refused = false;        // its folder is not its own, so its true log may be anywhere
  bool in_quorum = false;      // a moment ago
  std::uint32_t passes = 0;    // how often it has made way for another since it last saw a quorum
  bool malformed = false;      // its database is, though etcd might start on it

  void serialize(auto& archive) {
    archive(running, damaged, log, founding, seat, token, learner, refused, in_quorum, passes, malformed);
  }
};

enum class Start : std::uint8_t {
  wait,
  new_cluster,
  own_disk,
  blank,  // in its old place but with no data, to be filled by the member that has the greatest log
  stop,
};

// The only founding whose data the members hold, or else that of most members. 0 if there has never been a
// leader, and nothing if the members do not agree.
std::optional<std::uint64_t> prevailing_founding(std::span<const Sighting> members);
// Whether it holds data of another founding than this one.
bool is_stranger(const Sighting& member, std::uint64_t founding);
// What makes a new cluster unlike any that was founded on these addresses before.
std::uint64_t founding_token(std::span<const Sighting> members);

// Calls those members damaged whose databases are malformed, if most members are sound without them.
void discount_malformed(std::span<Sighting> members);

LogEnd greatest_log(std::span<const Sighting> members);
bool has_greatest_log(std::span<const Sighting> members, std::size_t member);

// For each member, given a sighting of every one. `voters` says which of them vote, according to a
// running member that has the greatest log; it is empty if that is not known yet. `stuck` says that those
// which run have had time to elect a leader, and so probably cannot reach each other.
std::vector<Start> choose_starts(std::span<const Sighting> members, const std::vector<bool>& voters,
                                 bool stuck = false);

}  // namespace tidewright::deploy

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
#include <string>
#include <vector>

#include "deploy/etcd/raft_log.hpp"

namespace tidewright::deploy {

// A member's place in etcd's own list of members.
struct Seat {
  std::uint64_t id = 0;
  std::size_t member = 0;  // its index in the cluster file
  bool learner = false;

  bool operator==(const Seat&) const = default;
  void serialize(auto& archive) { archive(id, member, learner); }
};

struct Sighting {
  bool running = false;
  bool damaged = false;  // its log or its entries are
  LogEnd log;
  std::uint64_t founding = 0;  // that its data belongs to; 0 if it has none
  std::uint64_t seat = 0;      // likewise
  std::uint64_t token = 0;     // with which it has begun to found a cluster, or would
  bool learner = false;        // by its own log
  bool refused = false;        // its folder is not its own, so its true log may be anywhere
  bool in_quorum = false;      // a moment ago
  std::uint32_t passes = 0;    // how often it has made way for another since it last saw a quorum
  bool suspect = false;        // its database is malformed, or it keeps failing for a cause that may pass
  bool resting = false;        // it has ended so often that it is not started on its own disk for a while
  bool unread = false;         // its disk does not give its log just now
  // It runs, and has no log yet. Until then it listens but does not answer, and two such wait for each other
  // for ever.
  bool greeting = false;
  // If it was started blank, and has not caught up yet: the log that it had to offer before.
  std::optional<LogEnd> set_aside;
  std::optional<std::vector<std::string>> first_jobs;  // see Database
  std::vector<Seat> seats;        // as a holder of the greatest log has told them, for those that reach none
  bool copies_from_afar = false;  // it has begun to, since it last saw a quorum

  void serialize(auto& archive) {
    archive(running, damaged, log, founding, seat, token, learner, refused, in_quorum, passes, suspect,
            resting, unread, greeting, set_aside, first_jobs, seats, copies_from_afar);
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

// Calls the suspect members damaged, if most members are sound without them.
void discount_suspects(std::span<Sighting> members);

LogEnd greatest_log(std::span<const Sighting> members);
bool has_greatest_log(std::span<const Sighting> members, std::size_t member);
LogEnd log_on_offer(std::span<const Sighting> members, std::size_t member);  // zero if it could not lead

// Whether the voters that run are too few, and every other has made way since `before`, when a holder of the
// greatest log already answered. There is then no election to wait for.
bool no_majority_can_start(std::span<const Sighting> members, std::span<const Sighting> before,
                           const std::vector<bool>& voters);

// For a member that runs, and reaches a holder of the greatest log, though no leader comes of it.
// Whether it should take a copy of that log, so that it can lead those who reach no holder, or only some.
bool should_copy(std::span<const Sighting> members, const std::vector<bool>& voters, std::size_t member,
                 bool reaches_every_holder);

std::vector<bool> voters_of(const std::vector<Seat>& seats, std::size_t members);  // empty without seats

// A holder of the greatest log that runs, and whose sighting has the seats.
std::optional<std::size_t> holder_with_seats(std::span<const Sighting> members);

// For a member that reaches no holder. Whether it should copy the log by way of other nodes, since no voter
// has reached one since `before`, when there was already a holder_with_seats(). Once one member has found
// that, all such follow it: when it runs again, they could no longer find it for themselves.
bool should_copy_from_afar(std::span<const Sighting> members, std::span<const Sighting> before,
                           std::size_t member);

// For each member, given a sighting of every one. `voters` says which of them vote, according to a
// running member that has the greatest log; it is empty if that is not known yet. `stuck` says that those
// which run have had time to elect a leader, and so probably cannot reach each other.
std::vector<Start> choose_starts(std::span<const Sighting> members, const std::vector<bool>& voters,
                                 bool stuck = false);

}  // namespace tidewright::deploy

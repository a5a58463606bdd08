#include "deploy/etcd/start_rule.hpp"

#include <algorithm>
#include <tuple>

namespace tidewright::deploy {
namespace {

// Of the entries that list the first members. Each member writes them for itself, before any election.
constexpr std::uint64_t founding_term = 1;

}  // namespace

LogEnd greatest_log(std::span<const Sighting> members) {
  LogEnd greatest;
  for (const Sighting& member : members) {
    if (!member.damaged) greatest = std::max(greatest, member.log);
  }
  return greatest;
}

std::vector<Start> choose_starts(std::span<const Sighting> members, const std::vector<bool>& voters) {
  std::vector starts(members.size(), Start::wait);
  const std::size_t damaged = std::ranges::count(members, true, &Sighting::damaged);
  const LogEnd greatest = greatest_log(members);
  const bool never_led = greatest.term <= founding_term;
  if (2 * damaged > members.size() || (never_led && damaged > 0)) return starts;

  std::size_t voting = 0;
  std::optional<std::size_t> least;
  const auto worth = [&](std::size_t i) { return std::tuple(members[i].damaged, members[i].log); };
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Sighting& member = members[i];
    if (!member.running && !member.damaged && (never_led || member.log == greatest)) {
      starts[i] = member.log == LogEnd() ? Start::new_cluster : Start::own_disk;
    }
    if (voters.empty() || !voters[i]) continue;
    if (member.running || starts[i] != Start::wait) {
      ++voting;
    } else if (!least || worth(i) < worth(*least)) {
      least = i;
    }
  }
  // Make up a bare majority, one member at a time. The least log is the one that we can best spare.
  if (least && 2 * voting <= std::size_t(std::ranges::count(voters, true))) {
    // A founder's log is as good as blank, and etcd refuses a blank member until it has once had a quorum.
    const bool founder = members[*least].log.term == founding_term && !members[*least].damaged;
    starts[*least] = founder ? Start::own_disk : Start::blank;
  }
  return starts;
}

}  // namespace tidewright::deploy

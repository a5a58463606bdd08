#include "deploy/etcd/start_rule.hpp"

#include <algorithm>
#include <tuple>

namespace tidewright::deploy {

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
  const bool all_empty = greatest == LogEnd();
  if (2 * damaged > members.size() || (all_empty && damaged > 0)) return starts;

  std::size_t voting = 0;
  std::optional<std::size_t> least;
  const auto worth = [&](std::size_t i) { return std::tuple(members[i].damaged, members[i].log); };
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Sighting& member = members[i];
    if (!member.running && !member.damaged && member.log == greatest) {
      starts[i] = all_empty ? Start::new_cluster : Start::own_disk;
    }
    if (voters.empty() || !voters[i]) continue;
    if (member.running || starts[i] != Start::wait) {
      ++voting;
    } else if (!least || worth(i) < worth(*least)) {
      least = i;
    }
  }
  // Make up a bare majority, one member at a time. The least log is the one that we can best spare.
  if (least && 2 * voting <= std::size_t(std::ranges::count(voters, true))) starts[*least] = Start::blank;
  return starts;
}

}  // namespace tidewright::deploy

#include "deploy/etcd/start_rule.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace tidewright::deploy {
namespace {

bool has_history(const Sighting& member) {
  return member.log.has_been_led() || (member.damaged && member.founding != 0);
}

bool has_begun(const Sighting& member) { return member.running || member.log != LogEnd(); }

bool is_unknown(const Sighting& member) { return member.unread && !member.damaged; }

bool could_lead(const Sighting& member, std::uint64_t founding) {
  return !member.damaged && !member.learner && member.founding == founding;
}

bool most_are_damaged(std::span<const Sighting> members) {
  return 2 * std::size_t(std::ranges::count(members, true, &Sighting::damaged)) > members.size();
}

bool may_copy(std::span<const Sighting> members, std::size_t member) {
  return !has_greatest_log(members, member) && std::ranges::none_of(members, [&](const Sighting& each) {
    return each.in_quorum || each.refused || is_unknown(each) || each.set_aside > greatest_log(members);
  });
}

std::vector<Start> choose_founders(std::span<const Sighting> members) {
  std::vector starts(members.size(), Start::wait);
  if (std::ranges::any_of(members, &Sighting::damaged)) return starts;
  const std::uint64_t token = founding_token(members);
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Sighting& member = members[i];
    if (member.learner) continue;
    if (member.running) {
      if (member.token != token) starts[i] = Start::stop;
    } else {
      starts[i] = has_begun(member) && member.token == token ? Start::own_disk : Start::new_cluster;
    }
  }
  return starts;
}

// Makes up a bare majority, one member at a time.
void add_a_voter(std::span<const Sighting> members, std::vector<bool> voters, std::uint64_t founding,
                 bool stuck, std::vector<Start>& starts) {
  const auto greeting = std::ranges::count(members, true, &Sighting::greeting);
  if (greeting > 1 && stuck) {
    starts[std::ranges::find(members, true, &Sighting::greeting) - members.begin()] = Start::stop;
    return;
  }
  if (greeting > 0 && !stuck) return;
  // Whoever cannot reach the greatest log cannot learn who votes. It may be stopped, but not started.
  const bool known = !voters.empty();
  voters.resize(members.size(), true);
  // The least log is the one that we can best spare.
  const auto worth = [&](std::size_t i) {
    return std::tuple(members[i].passes, members[i].damaged || members[i].resting, members[i].log);
  };
  std::size_t voting = 0;
  std::vector<std::size_t> behind;
  std::optional<std::size_t> waiting;
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (!voters[i] || is_stranger(members[i], founding)) continue;
    if (!members[i].running && starts[i] == Start::wait) {
      if (!has_greatest_log(members, i) && (!waiting || worth(i) < worth(*waiting))) waiting = i;
      continue;
    }
    ++voting;
    if (!has_greatest_log(members, i)) behind.push_back(i);
  }
  const auto is_majority = [&](std::size_t count) {
    return 2 * count > std::size_t(std::ranges::count(voters, true));
  };
  if (!waiting || (is_majority(voting) && !stuck)) return;
  if (is_majority(behind.size() + 1)) {
    // One that does reach it may merely have a slow disk.
    for (const std::size_t i : behind) starts[i] = stuck && !known ? Start::stop : Start::wait;
    return;
  }
  if (!known) return;
  // A founder's log is as good as blank, and etcd refuses a blank member until it has once had a quorum.
  const Sighting& next = members[*waiting];
  const bool founder = has_begun(next) && !next.log.has_been_led() && could_lead(next, founding);
  starts[*waiting] = founder ? Start::own_disk : Start::blank;
}

}  // namespace

std::optional<std::uint64_t> prevailing_founding(std::span<const Sighting> members) {
  std::map<std::uint64_t, std::size_t> holders;
  for (const Sighting& member : members) {
    if (has_history(member) && !member.learner) ++holders[member.founding];
  }
  if (holders.empty()) return 0;
  for (const auto& [founding, count] : holders) {
    if (holders.size() == 1 || 2 * count > members.size()) return founding;
  }
  return std::nullopt;
}

bool is_stranger(const Sighting& member, std::uint64_t founding) {
  return has_history(member) && member.founding != 0 && member.founding != founding;
}

std::uint64_t founding_token(std::span<const Sighting> members) {
  for (const bool begun : {true, false}) {
    for (const Sighting& member : members) {
      if (member.token != 0 && !member.learner && has_begun(member) == begun) return member.token;
    }
  }
  return 0;
}

void discount_suspects(std::span<Sighting> members) {
  const auto founding = prevailing_founding(members);
  const std::size_t sound = std::ranges::count_if(members, [&](const Sighting& member) {
    if (member.running) return !member.set_aside || member.set_aside->has_been_led();
    return founding && could_lead(member, *founding) && member.log.has_been_led() && !member.suspect;
  });
  for (Sighting& member : members) member.damaged |= member.suspect && 2 * sound > members.size();
}

LogEnd greatest_log(std::span<const Sighting> members) {
  const auto founding = prevailing_founding(members);
  LogEnd greatest;
  for (const Sighting& member : members) {
    if (founding && could_lead(member, *founding)) greatest = std::max(greatest, member.log);
  }
  return greatest;
}

bool has_greatest_log(std::span<const Sighting> members, std::size_t member) {
  const auto founding = prevailing_founding(members);
  return founding && could_lead(members[member], *founding) && members[member].log == greatest_log(members);
}

LogEnd log_on_offer(std::span<const Sighting> members, std::size_t member) {
  const auto founding = prevailing_founding(members);
  return founding && could_lead(members[member], *founding) ? members[member].log : LogEnd();
}

bool no_majority_can_start(std::span<const Sighting> members, std::span<const Sighting> before,
                           const std::vector<bool>& voters) {
  if (voters.empty() || before.empty()) return false;
  std::size_t running = 0;
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (!voters[i]) continue;
    if (!members[i].running && members[i].passes <= before[i].passes) return false;
    running += members[i].running;
  }
  return 2 * running <= std::size_t(std::ranges::count(voters, true));
}

bool should_copy(std::span<const Sighting> members, const std::vector<bool>& voters, std::size_t member,
                 bool reaches_every_holder) {
  // Of three voters, it and the holder are a majority.
  const std::size_t all = std::ranges::count(voters, true);
  if (all <= 3 || !voters[member] || !may_copy(members, member)) return false;
  std::size_t running = 0;
  for (std::size_t i = 0; i < members.size(); ++i) running += voters[i] && members[i].running;
  return !reaches_every_holder || 2 * running <= all;
}

std::vector<bool> voters_of(const std::vector<Seat>& seats, std::size_t members) {
  std::vector<bool> voters(seats.empty() ? 0 : members);
  for (const Seat& seat : seats) {
    if (seat.member < members) voters[seat.member] = !seat.learner;
  }
  return voters;
}

std::optional<std::size_t> holder_with_seats(std::span<const Sighting> members) {
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].running && !members[i].seats.empty() && has_greatest_log(members, i)) return i;
  }
  return std::nullopt;
}

bool should_copy_from_afar(std::span<const Sighting> members, std::span<const Sighting> before,
                           std::size_t member) {
  const auto holder = holder_with_seats(members);
  if (!holder || members[member].running || !members[*holder].log.has_been_led()) return false;
  const std::vector<bool> voters = voters_of(members[*holder].seats, members.size());
  if (!voters[member] || !may_copy(members, member) || most_are_damaged(members)) return false;
  if (is_stranger(members[member], members[*holder].founding)) return false;
  // One that runs without that log has reached it, and will bring it nearer.
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (voters[i] && members[i].running && !has_greatest_log(members, i)) return false;
  }
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (i != member && members[i].copies_from_afar) return true;
  }
  std::vector now(members.begin(), members.end());
  ++now[member].passes;
  return no_majority_can_start(now, before, voters);
}

std::vector<Start> choose_starts(std::span<const Sighting> members, const std::vector<bool>& voters,
                                 bool stuck) {
  std::vector starts(members.size(), Start::wait);
  const auto founding = prevailing_founding(members);
  if (!founding || most_are_damaged(members) || std::ranges::any_of(members, &Sighting::refused) ||
      std::ranges::any_of(members, &Sighting::in_quorum)) {
    return starts;
  }
  if (std::ranges::any_of(members, is_unknown)) return starts;
  // The log that a blank member was to be filled from has been lost, and the best that is left may be its
  // own.
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].running && members[i].set_aside > greatest_log(members)) starts[i] = Start::stop;
  }
  if (std::ranges::count(starts, Start::stop) > 0) return starts;
  if (*founding == 0 && !greatest_log(members).has_been_led()) return choose_founders(members);
  if (!greatest_log(members).has_been_led()) return starts;

  // Two foundings never run side by side.
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].running && members[i].founding != 0 && members[i].founding != *founding)
      starts[i] = Start::stop;
  }
  if (std::ranges::count(starts, Start::stop) > 0) return starts;

  for (std::size_t i = 0; i < members.size(); ++i) {
    if (!members[i].running && !members[i].resting && has_greatest_log(members, i))
      starts[i] = Start::own_disk;
  }
  add_a_voter(members, voters, *founding, stuck, starts);
  return starts;
}

}  // namespace tidewright::deploy

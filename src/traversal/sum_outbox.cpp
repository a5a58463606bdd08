#include "traversal/sum_outbox.hpp"

#include <xxhash.h>

namespace tidewright::traversal {
namespace {

constexpr std::size_t held_max = 400'000;  // cells, which take some 40 MB
constexpr std::size_t fresh_worth_adding = 32768;
constexpr std::size_t entries_per_message = 16384, openings_per_message = 16384;

}  // namespace

void SumOutbox::add(std::uint32_t member, std::uint32_t leg, Counted counted) {
  Held& held = held_[{member, leg, counted.tag}];
  held.fresh_count += counted.entries.size();
  if (!counted.entries.empty()) held.fresh.push_back(std::move(counted.entries));
  held.marks += counted.marks;
}

void SumOutbox::add(std::uint32_t member, std::uint32_t leg, ledger::Opening opening) {
  held_[{member, leg, 0}].openings.push_back(opening);
}

const std::vector<NodeId>* SumOutbox::homes_of(std::uint32_t member) const {
  const auto found = summing_.find(member);
  if (found == summing_.end()) return nullptr;
  const std::vector<NodeId>& homes = found->second.homes;
  return homes.size() == parts_ && std::ranges::count(homes, no_node) == 0 ? &homes : nullptr;
}

void SumOutbox::lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const {
  const auto lower_to = [&](Key key) {
    if (homes_of(std::get<0>(key))) job::lower(oldest_legs, std::get<0>(key), std::get<1>(key));
  };
  for (const auto& [key, held] : held_) lower_to(key);
  std::ranges::for_each(away_, lower_to);
}

std::optional<Errand> SumOutbox::next_errand(const std::map<std::uint32_t, std::uint32_t>& oldest_legs) {
  const auto due = std::ranges::find_if(held_, [&](const auto& entry) {
    const auto [member, leg, tag] = entry.first;
    const auto oldest = oldest_legs.find(member);
    return (oldest == oldest_legs.end() || oldest->second > leg) && homes_of(member);
  });
  if (due != held_.end()) return sending(due);
  while (!held_.empty()) {
    const auto freshest =
        std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.fresh_count; });
    if (!is_adding_up_ && freshest->second.fresh_count >= fresh_worth_adding) return adding_up(freshest);
    std::size_t size = 0;
    for (const auto& [key, held] : held_) size += held.size();
    if (size <= held_max) break;
    const auto largest =
        std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.size(); });
    if (homes_of(std::get<0>(largest->first))) return sending(largest);
    held_.erase(largest);
  }
  return std::nullopt;
}

// What comes meanwhile begins a new lot, whose table stays empty, since only one is added up at a time.
Errand SumOutbox::adding_up(Lots::iterator chosen) {
  const Key key = *away_.insert(chosen->first);
  const auto lot = std::make_shared<Held>(std::move(held_.extract(chosen).mapped()));
  is_adding_up_ = true;
  const auto run = [lot](physics::Stepper&, field::BrickProvider&) {
    lot->add_up();
    return Result<>();
  };
  const auto finish = [this, key, lot](bool) {
    away_.erase(away_.find(key));
    is_adding_up_ = false;
    Held& held = held_[key];
    held.table = std::move(lot->table);
    held.marks += lot->marks;
    held.openings.insert(held.openings.end(), lot->openings.begin(), lot->openings.end());
  };
  return {run, finish};
}

Errand SumOutbox::sending(Lots::iterator chosen) {
  const Key key = *away_.insert(chosen->first);
  const auto lot = std::make_shared<Held>(std::move(held_.extract(chosen).mapped()));
  const auto messages = std::make_shared<std::vector<ledger::SumMessage>>();
  const auto run = [lot, messages, key, parts = parts_](physics::Stepper&, field::BrickProvider&) {
    *messages = std::exchange(*lot, {}).messages(parts, std::get<2>(key));
    return Result<>();
  };
  const auto finish = [this, key, messages, then = *homes_of(std::get<0>(key))](bool) {
    away_.erase(away_.find(key));
    const auto [member, leg, tag] = key;
    const std::vector<NodeId>* const now = homes_of(member);
    for (const ledger::SumMessage& message : *messages)
      if (const NodeId home = (now ? *now : then)[message.part]; home != job::Summing::finished)
        send_(home, member, leg, message);
  };
  return {run, finish};
}

void SumOutbox::Held::add_up() {
  for (const sums::Entries& entries : std::exchange(fresh, {})) table.add(entries);
  fresh_count = 0;
}

std::vector<ledger::SumMessage> SumOutbox::Held::messages(std::uint32_t parts, std::uint8_t tag) && {
  add_up();
  std::vector<sums::Entries> by_part(parts);
  for (sums::Entries& some : by_part) some.reserve(table.size() / parts * 5 / 4);
  for (const sums::Entry& entry : table.take_sorted())
    by_part[sums::part_of(entry.cell, parts)].push_back(entry);
  std::vector<ledger::SumMessage> all;
  for (std::uint32_t part = 0; part < parts; ++part) {
    std::span<const sums::Entry> entries = by_part[part];
    std::span<const ledger::Opening> untold = openings;
    const auto take = [](auto& rest, std::size_t most) {
      const auto some = rest.first(std::min(rest.size(), most));
      rest = rest.subspan(some.size());
      return some;
    };
    for (ledger::Marks owed = marks; !entries.empty() || !untold.empty() || owed != 0;) {
      const auto some = take(untold, openings_per_message);
      ledger::SumMessage message{part, {some.begin(), some.end()}, tag};
      if (!entries.empty())
        message.entries = sums::encode(take(entries, entries_per_message), /*hastily=*/true);
      // Each piece has a share of the marks, so that it too is missed if it is lost.
      message.marks = entries.empty() ? owed : XXH3_64bits(message.entries.data(), message.entries.size());
      owed -= message.marks;
      all.push_back(std::move(message));
    }
  }
  return all;
}

}  // namespace tidewright::traversal

#include "traversal/sum_outbox.hpp"

#include <xxhash.h>

namespace tidewright::traversal {
namespace {

constexpr std::size_t held_max = 400'000;  // cells, which take some 40 MB
constexpr std::size_t entries_per_message = 16384, openings_per_message = 16384;

}  // namespace

void SumOutbox::add(std::uint32_t member, std::uint32_t leg, const Counted& counted) {
  Held& held = held_[{member, leg, counted.tag}];
  held.table.add(counted.entries);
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
  for (const auto& [key, held] : held_)
    if (homes_of(std::get<0>(key))) job::lower(oldest_legs, std::get<0>(key), std::get<1>(key));
}

bool SumOutbox::send_next(const std::map<std::uint32_t, std::uint32_t>& oldest_legs) {
  auto chosen = std::ranges::find_if(held_, [&](const auto& entry) {
    const auto [member, leg, tag] = entry.first;
    const auto oldest = oldest_legs.find(member);
    return (oldest == oldest_legs.end() || oldest->second > leg) && homes_of(member);
  });
  if (chosen == held_.end()) {
    std::size_t size = 0;
    for (const auto& [key, held] : held_) size += held.size();
    if (size <= held_max) return false;
    chosen = std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.size(); });
  }
  auto lot = held_.extract(chosen);
  if (const std::vector<NodeId>* homes = homes_of(std::get<0>(lot.key())))
    send(lot.key(), std::move(lot.mapped()), *homes);
  return true;
}

void SumOutbox::send(Key key, Held held, const std::vector<NodeId>& homes) {
  const auto [member, leg, tag] = key;
  std::vector<sums::Entries> by_part(parts_);
  for (const sums::Entry& entry : held.table.take_sorted())
    by_part[sums::part_of(entry.cell, parts_)].push_back(entry);
  for (std::uint32_t part = 0; part < parts_; ++part) {
    if (homes[part] == job::Summing::finished) continue;
    std::span<const sums::Entry> entries = by_part[part];
    std::span<const ledger::Opening> openings = held.openings;
    const auto take = [](auto& rest, std::size_t most) {
      const auto some = rest.first(std::min(rest.size(), most));
      rest = rest.subspan(some.size());
      return some;
    };
    for (ledger::Marks owed = held.marks; !entries.empty() || !openings.empty() || owed != 0;) {
      const auto some = take(openings, openings_per_message);
      ledger::SumMessage message{part, {some.begin(), some.end()}, tag};
      if (!entries.empty()) message.entries = sums::encode(take(entries, entries_per_message));
      // Each piece has a share of the marks, so that it too is missed if it is lost.
      message.marks = entries.empty() ? owed : XXH3_64bits(message.entries.data(), message.entries.size());
      owed -= message.marks;
      send_(homes[part], member, leg, message);
    }
  }
}

}  // namespace tidewright::traversal

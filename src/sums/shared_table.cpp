#include "sums/shared_table.hpp"

#include <numeric>
#include <utility>

#include "sums/parts.hpp"

namespace tidewright::sums {

void SharedTable::add(std::span<const Entry> entries) {
  // By another hash than a Table's own, or each part's cells would crowd into a few of its slots.
  const auto part_of = [](const Entry& entry) { return sums::part_of(entry.cell, 64); };
  std::array<std::size_t, 65> firsts{};
  for (const Entry& entry : entries) ++firsts[part_of(entry)];
  std::partial_sum(firsts.begin(), firsts.end(), firsts.begin());
  std::vector<const Entry*> sorted(entries.size());
  for (const Entry& entry : entries) sorted[--firsts[part_of(entry)]] = &entry;
  for (std::size_t turn = 0; turn < parts_.size() && !entries.empty(); ++turn) {
    const std::size_t part = (part_of(entries[0]) + turn) % parts_.size();  // so that threads form no queue
    if (firsts[part] == firsts[part + 1]) continue;
    const std::scoped_lock lock(parts_[part].mutex);
    for (std::size_t i = firsts[part]; i < firsts[part + 1]; ++i)
      parts_[part].table.add(sorted[i]->cell, sorted[i]->sum);
  }
}

void SharedTable::move_to(Table& table) {
  for (Part& part : parts_) table.add(std::exchange(part.table, {}).take());
}

}  // namespace tidewright::sums

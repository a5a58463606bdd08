#include "sums/shared_table.hpp"

#include <algorithm>
#include <numeric>

#include "sums/parts.hpp"

namespace tidewright::sums {

void SharedTable::add(std::span<const Entry> entries) {
  // By another hash than a Table's own, or each part's cells would crowd into a few of its slots.
  const auto part_of = [](const Entry& entry) { return sums::part_of(entry.cell, 64); };
  std::array<std::size_t, 65> firsts{};
  for (const Entry& entry : entries) ++firsts[part_of(entry)];
  std::partial_sum(firsts.begin(), firsts.end(), firsts.begin());
  Entries sorted(entries.size());
  for (const Entry& entry : entries) sorted[--firsts[part_of(entry)]] = entry;
  for (std::size_t turn = 0; turn < parts_.size() && !entries.empty(); ++turn) {
    const std::size_t part = (part_of(entries[0]) + turn) % parts_.size();  // so that threads form no queue
    if (firsts[part] == firsts[part + 1]) continue;
    const std::scoped_lock lock(parts_[part].mutex);
    parts_[part].table.add(std::span(sorted).subspan(firsts[part], firsts[part + 1] - firsts[part]));
  }
}

// A part is sorted within the cache, and then whole runs of neighbours are put in order.
Entries SharedTable::within(CellRange range) {
  std::vector<std::pair<Cell, std::span<const Entry>>> runs;
  std::size_t count = 0;
  for (Part& part : parts_) {
    if (!part.sorted) part.sorted = part.table.take_sorted();
    std::span rest = sums::within(*part.sorted, range);
    for (count += rest.size(); !rest.empty(); rest = rest.subspan(runs.back().second.size())) {
      const Cell run = rest.front().cell / cells_together;
      const auto end =
          std::ranges::find_if(rest, [&](const Entry& entry) { return entry.cell / cells_together != run; });
      runs.emplace_back(run, std::span(rest.begin(), end));
    }
  }
  std::ranges::sort(runs, {}, [](const auto& run) { return run.first; });
  Entries entries;
  entries.reserve(count);
  for (const auto& [number, run] : runs) entries.insert(entries.end(), run.begin(), run.end());
  return entries;
}

}  // namespace tidewright::sums

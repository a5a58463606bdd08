#include "job/occupancy.hpp"

#include <algorithm>

namespace tidewright::job {
namespace {

constexpr std::size_t ranges_max = 8;  // for one member

void close_smallest_gap(std::vector<Occupancy::Range>& ranges) {
  auto after = ranges.begin() + 1;
  for (auto next = after; next != ranges.end(); ++next)
    if (next->first - next[-1].last < after->first - after[-1].last) after = next;
  after[-1].last = after->last;
  ranges.erase(after);
}

}  // namespace

void Occupancy::add(std::uint32_t member, Range range) {
  std::vector<Range>& ranges = ranges_[member];
  const auto is_apart_before = [](Range one, Range other) {
    return std::uint64_t{one.last} + 1 < other.first;
  };
  const auto first =
      std::ranges::find_if_not(ranges, [&](Range known) { return is_apart_before(known, range); });
  auto end = first;
  for (; end != ranges.end() && !is_apart_before(range, *end); ++end)
    range = {std::min(range.first, end->first), std::max(range.last, end->last)};
  ranges.insert(ranges.erase(first, end), range);
  if (ranges.size() > ranges_max) close_smallest_gap(ranges);
}

void Occupancy::add(const Occupancy& other) {
  for (const auto& [member, ranges] : other.ranges_)
    for (const Range range : ranges) add(member, range);
}

bool Occupancy::overlaps(std::uint32_t member, Range range) const {
  const auto found = ranges_.find(member);
  return found != ranges_.end() && std::ranges::any_of(found->second, [&](Range known) {
           return known.first <= range.last && range.first <= known.last;
         });
}

Frontier Occupancy::frontier() const {
  Frontier oldest;
  for (const auto& [member, ranges] : ranges_)
    if (!ranges.empty()) oldest[member] = ranges.front().first;
  return oldest;
}

Frontier Occupancy::foremost() const {
  Frontier newest;
  for (const auto& [member, ranges] : ranges_)
    if (!ranges.empty()) newest[member] = ranges.back().last;
  return newest;
}

}  // namespace tidewright::job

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

void insert(std::vector<Occupancy::Range>& ranges, Occupancy::Range range) {
  using Range = Occupancy::Range;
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

}  // namespace

void Occupancy::add(std::uint32_t member, Range range, bool is_copy) {
  insert(ranges_[member], range);
  if (!is_copy) insert(originals_[member], range);
}

void Occupancy::add(const Occupancy& other) {
  for (const auto& [member, ranges] : other.ranges_)
    for (const Range range : ranges) insert(ranges_[member], range);
  for (const auto& [member, ranges] : other.originals_)
    for (const Range range : ranges) insert(originals_[member], range);
}

bool Occupancy::overlaps(std::uint32_t member, Range range) const { return overlaps(ranges_, member, range); }

bool Occupancy::has_originals_in(std::uint32_t member, Range range) const {
  return overlaps(originals_, member, range);
}

bool Occupancy::overlaps(const ByMember& ranges, std::uint32_t member, Range range) {
  const auto found = ranges.find(member);
  return found != ranges.end() && std::ranges::any_of(found->second, [&](Range known) {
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

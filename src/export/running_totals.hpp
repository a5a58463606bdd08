// A grid's sums over all time bins so far, for a deposition.
#pragma once

#include <map>

#include "sums/table.hpp"

namespace tidewright::exports {

// It holds only the cells that something has reached, for each member.
class RunningTotals {
 public:
  struct Total {
    sums::Cell cell;  // counted from its sheet's first
    double value;
  };

  // A member's bins must come in order, each once.
  std::span<const Total> add(std::uint32_t member, std::span<const sums::Entry> entries, sums::Cell first) {
    const std::vector<Total> before = std::exchange(totals_[member], {});
    std::vector<Total>& totals = totals_[member];
    auto old = before.begin();
    for (const auto& [cell, sum] : entries) {
      for (; old != before.end() && old->cell < cell - first; ++old) totals.push_back(*old);
      totals.push_back({cell - first, sum.value()});
      if (old != before.end() && old->cell == cell - first) totals.back().value += old++->value;
    }
    totals.insert(totals.end(), old, before.end());
    return totals;
  }

 private:
  std::map<std::uint32_t, std::vector<Total>> totals_;
};

}  // namespace tidewright::exports

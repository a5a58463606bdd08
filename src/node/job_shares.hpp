// How jobs share a node. Those of the highest priority get seven eighths of its threads' time together, and
// the others divide the rest in the same way. Time that a job cannot use goes to any that can.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <span>

namespace tidewright::node {

struct JobShare {
  // Its time counts so many times over, and the job whose count is least goes next.
  int stride = 1;
  double memory_divisor = 1;  // of the particle memory

  // `all` has the priority of each job, this one's too.
  static JobShare of(std::int32_t priority, std::span<const std::int32_t> all) {
    constexpr double first_share = 7.0 / 8;
    constexpr double stride_max = 256;  // so that the last of many priorities still advances
    std::map<std::int32_t, double, std::greater<>> counts;
    for (const std::int32_t each : all) ++counts[each];
    const auto jobs = static_cast<double>(all.size());
    if (counts.size() == 1) return {1, jobs};

    std::map<std::int32_t, double, std::greater<>> shares;  // of one job
    double left = 1, before = 1;
    for (const auto& [level, count] : counts) {
      // However many there are of a higher priority, each gets more.
      const double together = level == counts.rbegin()->first ? left : left * first_share;
      before = shares.empty() ? together / count : std::min(together / count, before / 2);
      shares[level] = before;
      left -= together;
    }
    const double share = shares.at(priority);
    // A job needs memory even while it waits, so half of that is shared evenly.
    return {static_cast<int>(std::lround(std::min(shares.begin()->second / share, stride_max))),
            2 / (share + 1 / jobs)};
  }
};

}  // namespace tidewright::node

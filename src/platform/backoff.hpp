// Exponential backoff with jitter. Every loop that resends, redials or asks again takes its waits from this,
// so that whatever keeps failing is repeated ever more rarely, and by no two nodes in step.
#pragma once

#include <algorithm>
#include <cstdint>

#include "platform/clock.hpp"

namespace tidewright::platform {

struct Backoff {
  Duration first{}, most{};
  unsigned grace = 0;  // failures that leave the wait at `first`, since a single loss is no sign of overload

  // The wait after so many failures in a row. Once it has grown, `random` takes up to a quarter off.
  Duration after(unsigned failures, std::uint64_t random) const {
    constexpr unsigned doublings_max = 20;
    if (failures <= grace) return first;
    const Duration full = std::min(first * (1 << std::min(failures - grace, doublings_max)), most);
    return std::max(first, full - full / 1024 * static_cast<int>(random % 256));
  }

  // For a loop that knows how long it has waited for an answer, and not how often it has asked.
  Duration after(Duration unanswered, std::uint64_t random) const {
    unsigned failures = 0;
    for (Duration waited = first; waited <= unanswered && after(failures, 0) < most; ++failures)
      waited += after(failures + 1, 0);
    return after(failures, random);
  }
};

}  // namespace tidewright::platform

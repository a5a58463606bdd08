#include "control/keys.hpp"

#include <cmath>

namespace tidewright::control {

HighWaterMark JobRecord::mark() const {
  if (status.mark) return *status.mark;
  if (status.state == JobState::done || status.state == JobState::deleted) return {};
  // The record is of 0.16.0 or earlier, or its job has only just been taken.
  const auto until =
      static_cast<Step>(std::llround((status.stored_until - outline.timeline.start) / outline.timeline.dt));
  const double legs_in_all = static_cast<double>(outline.shards()) * outline.legs();
  return {.legs = std::max(until == 0 ? 0 : outline.leg_of(until - 1) + 1,
                           legs_confirmed < outline.legs() ? legs_confirmed : 0),
          .total = static_cast<std::uint64_t>(std::llround(status.share_done * legs_in_all))};
}

}  // namespace tidewright::control

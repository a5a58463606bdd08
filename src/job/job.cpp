#include "job/job.hpp"

#include <cmath>

#include "job/windows.hpp"

namespace tidewright::job {

std::optional<Step> Timeline::release_step(double time) const {
  const double exact = (time - start) / dt, slack = rounding_slack(*this) / std::abs(dt);
  if (!(exact >= -slack && exact <= steps + slack)) return std::nullopt;
  return static_cast<Step>(std::clamp<double>(std::ceil(exact - slack), 0, steps));
}

std::uint64_t Job::field_bytes() const {
  const std::vector<double>& times = field.times;
  const auto [first, last] = std::minmax({timeline.start, timeline.time_at(timeline.steps)});
  const double slack = rounding_slack(timeline);
  const auto from = std::max(std::ranges::upper_bound(times, first + slack), times.begin() + 1) - 1;
  const auto to = std::min(std::ranges::lower_bound(times, last - slack), times.end() - 1);
  return (to - from + 1) * field.snapshot_bytes() * field.members;
}

}  // namespace tidewright::job

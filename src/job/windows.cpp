#include "job/windows.hpp"

#include <cmath>

namespace tidewright::job {

double rounding_slack(const Timeline& timeline) {
  const double largest = std::max(std::abs(timeline.start), std::abs(timeline.time_at(timeline.steps)));
  return std::min(1e-9 * std::abs(timeline.dt) + 1e-15 * largest, 0.01 * std::abs(timeline.dt));
}

Windows::Windows(const Job& job) {
  const Timeline& timeline = job.timeline;
  const std::vector<double>& times = job.field.times;
  TW_CHECK(!times.empty() && timeline.steps > 0);
  const auto last = static_cast<std::uint32_t>(times.size() - 1);
  const bool forward = timeline.dt > 0;
  const auto traced = [&](std::uint32_t nth) { return forward ? nth : last - nth; };
  const double slack = rounding_slack(timeline) / std::abs(timeline.dt);

  Step begin = 0;
  for (std::uint32_t nth = 0; begin < timeline.steps; ++nth) {
    const std::uint32_t next = std::min(nth + 1, last);
    const double reaches_next = std::ceil((times[traced(next)] - timeline.start) / timeline.dt - slack);
    const auto end = next == last ? timeline.steps
                                  : static_cast<Step>(std::clamp<double>(reaches_next, 0, timeline.steps));
    for (; begin < end; begin = windows_.back().end) {
      const Step leg_end = job.plan.leg_steps > 0 ? job.leg_end(begin / job.plan.leg_steps) : end;
      windows_.push_back({begin, std::min(end, leg_end), {traced(nth), traced(next)}});
    }
  }
}

std::uint32_t Windows::containing(Step step) const {
  const auto after = std::ranges::upper_bound(windows_, step, {}, &Window::begin);
  return static_cast<std::uint32_t>(after - windows_.begin() - 1);
}

}  // namespace tidewright::job

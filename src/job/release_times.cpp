#include "job/release_times.hpp"

#include <cmath>

namespace tidewright::job {
namespace {

constexpr std::size_t inventory_rows_min = 100;  // fewer are sources, each with a mean time of its own
constexpr double tie_steps = 1e-6;

}  // namespace

Step release_step_in(const Timeline& timeline, Span period, std::uint64_t nth, std::uint64_t count,
                     double phase) {
  if (period[0] == period[1]) return timeline.release_step(period[0]).value_or(0);
  const double from = (period[0] - timeline.start) / timeline.dt,
               length = (period[1] - period[0]) / timeline.dt;
  const double within = 2 * nth + 1 < count ? phase : 2 * nth + 1 > count ? 1 - phase : 0.5;
  const double exact = from + length * (static_cast<double>(nth) + within) / static_cast<double>(count);
  // Ties go towards the middle, so that they cancel.
  const double nudge = std::clamp(from + length / 2 - exact, -tie_steps, tie_steps);
  return static_cast<Step>(std::clamp<double>(std::nearbyint(exact + nudge), 0, timeline.steps));
}

void stagger(std::span<Release> releases) {
  std::map<std::pair<Span, std::uint64_t>, std::vector<std::uint64_t>> alike;
  for (std::size_t i = 0; i < releases.size(); ++i) {
    const Release& release = releases[i];
    if (release.mass > 0 && release.period[0] != release.period[1])
      alike[{release.period, release.count}].push_back(i);
  }
  for (auto& [key, rows] : alike) {
    if (rows.size() < inventory_rows_min) continue;
    // By the golden ratio, which keeps a table's neighbours apart in time.
    std::ranges::sort(rows, {},
                      [first = rows[0]](std::uint64_t i) { return (i - first) * 0x9e3779b97f4a7c15; });
    double whole = 0, before = 0;
    for (const std::uint64_t i : rows) whole += releases[i].mass;
    for (const std::uint64_t i : rows) {
      releases[i].phase = (before + releases[i].mass / 2) / whole;
      before += releases[i].mass;
    }
  }
}

}  // namespace tidewright::job

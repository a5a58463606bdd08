#include "job/release_times.hpp"

#include <cmath>

namespace tidewright::job {
namespace {

constexpr std::size_t inventory_rows_min = 100;  // fewer are sources, each with a mean time of its own
constexpr double tie_steps = 1e-6;

// Of the nth of `count` slices, from 0 to 1.
double place_in_slice(std::uint64_t nth, std::uint64_t count, double phase) {
  const std::uint64_t middle = count / 2;
  if (count % 2 == 0 || nth + 1 < middle || nth > middle + 1) return nth < middle ? phase : 1 - phase;
  if (count == 1 || phase == 0.5) return 0.5;
  // Three places that add up to 1.5, and that each cover their slice evenly as the phase does.
  const double opposite = phase < 0.5 ? phase + 0.5 : phase - 0.5;
  return nth < middle ? phase : nth > middle ? opposite : 1.5 - phase - opposite;
}

}  // namespace

Step nearest_step(const Timeline& timeline, double exact, double middle) {
  const double nudge = std::clamp(middle - exact, -tie_steps, tie_steps);
  return static_cast<Step>(std::clamp<double>(std::nearbyint(exact + nudge), 0, timeline.steps));
}

Step release_step_in(const Timeline& timeline, Span period, std::uint64_t nth, std::uint64_t count,
                     double phase) {
  if (period[0] == period[1]) return timeline.release_step(period[0]).value_or(0);
  const double from = (period[0] - timeline.start) / timeline.dt,
               length = (period[1] - period[0]) / timeline.dt;
  const double middle = from + length / 2;
  const auto exact = [&](std::uint64_t n) {
    return from +
           length * (static_cast<double>(n) + place_in_slice(n, count, phase)) / static_cast<double>(count);
  };
  if (2 * nth + 1 != count || count == 1 || phase == 0.5) return nearest_step(timeline, exact(nth), middle);
  // The middle one of those three makes up for the others' rounding.
  const double rest = 3 * middle - nearest_step(timeline, exact(nth - 1), middle) -
                      nearest_step(timeline, exact(nth + 1), middle);
  return nearest_step(timeline,
                      std::clamp(rest, std::min(from, from + length), std::max(from, from + length)), middle);
}

void stagger(std::span<Release> releases) {
  std::map<std::pair<Span, std::uint64_t>, std::vector<std::uint64_t>> alike;
  for (std::size_t i = 0; i < releases.size(); ++i) {
    const Release& release = releases[i];
    if (release.mass > 0 && !release.is_drawn && release.period[0] != release.period[1])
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

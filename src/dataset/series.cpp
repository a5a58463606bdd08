#include "dataset/series.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidewright::dataset {
namespace {

constexpr double day_s = 86'400, month_s = 365.25 / 12 * day_s;

// As a job file has it. Rounded up.
std::string duration_text(double seconds) {
  if (seconds < 1) return fmt::format("{}s", seconds);
  const double whole = std::ceil(seconds);
  for (const auto& [unit_s, unit] : {std::pair{day_s, "d"}, {3600, "h"}, {60, "min"}})
    if (std::fmod(whole, unit_s) == 0) return fmt::format("{:.0f}{}", whole / unit_s, unit);
  return fmt::format("{:.0f}s", whole);
}

// How many months that is, in any calendar and from any day of the month. 0 if no whole number.
double months_in(double interval) {
  const double months = std::round(interval / month_s);
  return std::abs(interval - months * month_s) <= 3.5 * day_s ? months : 0;
}

}  // namespace

void Series::add(const cf::Times& times) {
  has_file_of_several_ |= times.seconds.size() > 1;
  rounding_s_ = std::max(rounding_s_, times.rounding_s);
  for (std::size_t t = 0; t < times.means.size(); ++t) means_.try_emplace(times.seconds[t], times.means[t]);
}

// Times may have been rounded to a few digits, or to a model's own steps.
double Series::slack_of(double step) const {
  return std::max({step / 50, std::min(step / 8, 900.0), std::min(step / 3, 2 * rounding_s_)});
}

bool Series::are_adjacent_means(double from, double to) const {
  const auto one = means_.find(from), next = means_.find(to);
  return one != means_.end() && next != means_.end() &&
         std::abs(next->second.begin - one->second.end) <= slack_of(to - from);
}

bool Series::is_one_step(double from, double to, double step) const {
  const double interval = to - from;
  if (interval <= step + slack_of(step)) return true;
  if (months_in(step) > 0 && months_in(interval) == months_in(step)) return true;
  // Means of five or of ten days are stretched to fit the year. Tools also make up bounds that span a gap.
  return interval < 1.5 * step && are_adjacent_means(from, to);
}

tl::expected<field::Decision, Series::Gap> Series::check(std::span<const double> times, double early,
                                                         double late, field::Calendar calendar,
                                                         std::optional<double> longest_interval) const {
  const auto interval = [&](std::size_t t) { return times[t + 1] - times[t]; };
  const auto is_crossed = [&](std::size_t t) { return times[t] < late && times[t + 1] > early; };
  const std::size_t count = times.size() - 1;
  // A model's first or last record may be off its step, as an initial state is beside means. But if its
  // interval divides the next, that may be what is left of a finer series.
  const auto is_odd_end = [&](std::size_t t) {
    if (t == 0 && count > 1 && are_adjacent_means(times[0], times[1])) {
      const cf::Times::Bounds first = means_.at(times[0]), second = means_.at(times[1]);
      if (first.begin == first.end && second.begin < second.end) return true;
    }
    if (count < 4 || (t > 0 && t + 1 < count) || is_crossed(t)) return false;
    const std::size_t next = t == 0 ? 1 : t - 1;
    return std::abs(std::remainder(interval(next), interval(t))) > slack_of(interval(t)) ||
           are_adjacent_means(times[next], times[next + 1]);
  };
  double step = INFINITY;
  for (std::size_t t = 0; t < count; ++t)
    if (!is_odd_end(t)) step = std::min(step, interval(t));
  std::string evidence = "the shortest interval between snapshots";
  // Losses may leave a series even, but then its means do not meet.
  double length = 0;
  for (const auto& [time, mean] : means_) length = std::max(length, mean.end - mean.begin);
  if (length > 0 && length < 0.55 * step && (count > 1 || !has_file_of_several_))
    step = length, evidence = "the bounds of a mean";

  std::optional<std::size_t> widest;  // of the gaps in the run
  double longest = 0;
  std::size_t outside = 0;
  for (std::size_t t = 0; t < count; ++t) {
    if (is_crossed(t)) longest = std::max(longest, interval(t));
    if (longest_interval ? interval(t) <= *longest_interval + slack_of(std::min(step, *longest_interval))
                         : is_one_step(times[t], times[t + 1], step))
      continue;
    if (!is_crossed(t))
      ++outside;
    else if (!widest || interval(t) > interval(*widest))
      widest = t;
  }
  const double months = months_in(step);
  const std::string usual = longest_interval ? "at most " + duration_text(*longest_interval)
                            : months == 0    ? duration_text(step)
                                             : fmt::format("{} month{}", months, months > 1 ? "s" : "");
  if (longest_interval) evidence = "the key longest_interval";
  if (widest)
    return tl::unexpected(Gap{
        *widest, fmt::format("it has no snapshot between {} and {}, though its step is {}, by {}; add the "
                             "missing files, or to interpolate across such gaps, set [field] "
                             "longest_interval = \"{}\"",
                             to_string(date_at(times[*widest], calendar)),
                             to_string(date_at(times[*widest + 1], calendar)), usual, evidence,
                             duration_text(longest))});
  return field::Decision{"step of the series",
                         fmt::format("{}, with no gap in the run{}", usual,
                                     outside > 0 ? fmt::format(" and {} outside it", outside) : ""),
                         evidence};
}

}  // namespace tidewright::dataset

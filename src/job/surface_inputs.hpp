// What tw::Dispersion reads beside the wind: each parameter's units, and how a variable gives it. A flux's
// sign and an amount's period come from its file (dataset/cf/surface_flux.hpp) or from [field], and never by
// default.
#pragma once

#include <cmath>

#include "base/result.hpp"
#include "job/job.hpp"

namespace tidewright::job {

class Section;

constexpr double diameter_min = 1e-10, diameter_max = 0.1;  // metres

struct InputKind {
  std::string_view parameter, units;
  double least, most;
  double noise = 0;  // by which packing or regridding may take a variable under the least
  bool may_be_summed = false;
};
std::span<const InputKind> input_kinds();

// Empty if it is one.
std::string why_not_a_value_of(std::string_view parameter, double value);

struct Reading {
  const InputKind* kind;
  const field::Variable* variable;
  double factor;     // to the kind's units, and upward
  bool is_amount;    // over its period, or else a rate
  bool has_periods;  // so it is read by Intervals. Otherwise it is interpolated, and times the factor
  double fall_max = INFINITY;  // of a running total of rain, in its own units. More shows a reset
};
// The error gives the remedy.
Result<Reading> reading_of(const field::Description& field, std::string_view parameter,
                           std::string_view name);

// From one snapshot to the next. A value holds throughout the period that it ends, and a gap between periods
// is bridged linearly. If both periods begin together, their difference holds.
struct Interval {
  std::array<double, 2> times;
  std::array<double, 2> weights;  // of the two snapshots' values, in the later one's period
  double gap = 0, weight_before = 0;

  bool has(double time) const { return times[0] <= time && time < times[1]; }
  std::array<double, 2> weights_at(double time) const {
    if (!(time - times[0] < gap) || gap == 0) return weights;
    const double share = std::max(time - times[0], 0.0) / gap;
    return {(1 - share) * weight_before, share * weights[1]};
  }
};
Result<Interval> interval_at(const field::Description& field, const Reading& reading, double time);

// Whether a variable can give a parameter throughout a run.
Result<> check_input(const field::Description& field, const Timeline& timeline, std::string_view parameter,
                     std::string_view name);

// Empty, unless one of these two variables holds the other's rain. The names may be empty.
std::string why_rain_counts_twice(const field::Description& field, std::string_view rain,
                                  std::string_view convective_rain);

// [field.positive] and [field.periods], which are refused if they contradict the files.
void read_flux_keys(const Section& keys, field::Description& field);

// A [[release]]'s.
std::optional<Span> diameter_in(const Section& release);

}  // namespace tidewright::job

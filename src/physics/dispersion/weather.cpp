#include "physics/dispersion/weather.hpp"

#include <fmt/format.h>

#include "field/air_column.hpp"
#include "physics/calls/bunch.hpp"

namespace tidewright::physics {
namespace {

using detail::OfAir;

constexpr double slack = 1e-3;  // seconds, by which rounding may take a step past a snapshot
constexpr double brief_seconds = 60, brief_pieces_max = 1024;

void each_lane(LaneMask lanes, auto work) {
  for (; lanes != 0; lanes &= lanes - 1) work(std::countr_zero(lanes));
}

}  // namespace

Weather::Weather(const Field& field, const field::Description& description, Complaint& complaint,
                 std::vector<job::Reading>& readings, detail::Parcels& parcels)
    : field_(field),
      description_(description),
      complaint_(complaint),
      readings_(readings),
      parcels_(parcels) {
  each_lane(parcels.lanes, [&](int i) {
    if (!(std::abs(parcels.dt[i]) < 1e9)) complaint.misuse("asked for a step whose length is NaN or vast");
    seconds_left_[i] = std::abs(parcels.dt[i]);
  });
}

void Weather::air(OfAir question, LaneMask lanes, const Vecs& at, Lanes<double>& values) const {
  if (lanes == 0) return;
  if (question <= OfAir::density && !field_.has_air()) {
    return each_lane(lanes, [&](int i) {
      const double pressure = field::standard::pressure(at[2][i]),
                   kelvins = field::standard::temperature(pressure);
      values[i] = question == OfAir::density ? field::density_of(pressure, kelvins) : kelvins;
    });
  }
  if (parcels_.is_batch) return field_.air(question, lanes, at, parcels_.time, values);
  const Vec place = lane_of(at, 0);
  const double time = parcels_.time[0];
  values[0] = question == OfAir::temperature        ? field_.air_temperature(place, time)
              : question == OfAir::density          ? field_.air_density(place, time)
              : question == OfAir::surface_pressure ? field_.surface_pressure(place, time)
              : question == OfAir::height           ? field_.height(place, time)
                                                    : field_.z_at_height(place, time, values[0]);
}

void Weather::wind(LaneMask lanes, Vecs& winds) const {
  if (lanes == 0) return;
  if (parcels_.is_batch) return field_.wind(lanes, parcels_.position, parcels_.time, winds);
  set_lane(winds, 0, field_.wind(lane_of(parcels_.position, 0), parcels_.time[0]));
}

void Weather::scalar(std::string_view name, LaneMask lanes, const Lanes<double>& times,
                     Lanes<double>& values) const {
  if (lanes == 0) return;
  if (parcels_.is_batch) return field_.scalar(lanes, name, parcels_.position, times, values);
  values[0] = field_.scalar(name, lane_of(parcels_.position, 0), times[0]);
}

job::Reading Weather::reading_of(const detail::Input& input) {
  for (const job::Reading& known : readings_)
    if (known.kind->parameter == input.parameter && known.variable->name == input.variable) return known;
  const Result<job::Reading> found = job::reading_of(description_, input.parameter, input.variable);
  if (!found) complaint_.misuse(fmt::format("cannot use its {}: {}", input.parameter, found.error().message));
  return readings_.emplace_back(*found);
}

// The rate is a sum over the snapshots on either side, so it needs no other bricks than the wind does.
void Weather::read_periods(const job::Reading& reading, LaneMask lanes, const Lanes<double>& when,
                           Lanes<double>& values) const {
  alignas(64) std::array<Lanes<double>, 2> times{}, weights, sampled{};
  std::array<LaneMask, 2> asked{};
  std::optional<job::Interval> interval;
  each_lane(lanes, [&](int i) {
    if (!interval || !interval->has(when[i])) {
      const Result<job::Interval> found = job::interval_at(description_, reading, when[i]);
      if (!found)
        complaint_.misuse(
            fmt::format("cannot use its {}: {}", reading.kind->parameter, found.error().message));
      interval = *found;
    }
    const std::array<double, 2> both = interval->weights_at(when[i]);
    for (int end = 0; end < 2; ++end) {
      times[end][i] = interval->times[end], weights[end][i] = both[end];
      asked[end] |= LaneMask{both[end] != 0} << i;
    }
  });
  for (int end = 0; end < 2; ++end) scalar(reading.variable->name, asked[end], times[end], sampled[end]);
  each_lane(lanes, [&](int i) {
    if (sampled[0][i] - sampled[1][i] > reading.fall_max)
      complaint_.misuse(fmt::format(
          R"(cannot use "{}" as its {}: it falls from {:g} to {:g}, so it was reset; correct [field] periods, or )"
          "supply the differences",
          reading.variable->name, reading.kind->parameter, sampled[0][i], sampled[1][i]));
    values[i] = 0;
    for (int end = 0; end < 2; ++end)
      values[i] += weights[end][i] != 0 ? weights[end][i] * sampled[end][i] : 0;
  });
}

double Weather::seconds_to_snapshot(const Dispersion& settings, double time, bool is_forward) {
  const std::vector<double>& times = description_.times;
  double nearest = INFINITY;
  for (const detail::Input* input : settings.inputs()) {
    if (input->variable.empty()) continue;
    const double own = time - reading_of(*input).variable->lag.value_or(0);
    if (is_forward) {
      const auto next = std::ranges::upper_bound(times, own + slack);
      if (next != times.end()) nearest = std::min(nearest, *next - own);
    } else if (const auto next = std::ranges::lower_bound(times, own - slack); next != times.begin()) {
      nearest = std::min(nearest, own - next[-1]);
    }
  }
  return nearest;
}

void Weather::plan_piece(const Dispersion& settings, LaneMask lanes, LaneMask brief) {
  std::pair<double, bool> last = {NAN, true};  // most lanes share their beginning and direction
  double to_snapshot = 0;
  each_lane(lanes, [&](int i) {
    const double left = seconds_left_[i];
    const double dt = parcels_.dt[i], begin = parcels_.time[i] - std::copysign(left, dt);
    if (const std::pair own = {begin, dt > 0}; std::exchange(last, own) != own)
      to_snapshot = seconds_to_snapshot(settings, begin, dt > 0);
    const double longest =
        brief >> i & 1 ? std::min(to_snapshot, std::max(brief_seconds, std::abs(dt) / brief_pieces_max))
                       : to_snapshot;
    const double seconds = longest > 0 && longest < left - slack ? longest : left;
    pieces_[i] = std::copysign(seconds, dt);
    middles_[i] = parcels_.time[i] - std::copysign(left - seconds / 2, dt);
  });
}

LaneMask Weather::begin_piece(LaneMask lanes) {
  LaneMask more = 0;
  each_lane(lanes, [&](int i) {
    seconds_left_[i] -= std::abs(pieces_[i]);
    more |= LaneMask{seconds_left_[i] > 0} << i;
  });
  return more;
}

LaneMask Weather::surely_above(LaneMask lanes, const Lanes<double>& heights) const {
  return parcels_.is_batch ? field_.surely_above(lanes, parcels_.position, parcels_.time, heights) : 0;
}

void Weather::input(const detail::Input& input, LaneMask lanes, Lanes<double>& values) {
  if (lanes == 0) return;
  if (input.variable.empty()) {
    if (const std::string why = job::why_not_a_value_of(input.parameter, input.number); !why.empty())
      complaint_.misuse(fmt::format("cannot use its {}: {}", input.parameter, why));
    return values.fill(input.number);
  }
  const job::Reading reading = reading_of(input);
  reading.has_periods ? read_periods(reading, lanes, middles_, values)
                      : scalar(input.variable, lanes, middles_, values);
  const job::InputKind& kind = *reading.kind;
  each_lane(lanes, [&](int i) {
    const bool is_clear = reading.variable->fill == field::Fill::clear && values[i] > field::clear_sky / 1e10;
    const double value = is_clear ? kind.most : reading.factor * values[i];
    if (value < kind.least - kind.noise || value > kind.most)
      complaint_.misuse(
          fmt::format("cannot use \"{}\" as its {}: {}; look at its units, its fill value and its period",
                      input.variable, input.parameter, job::why_not_a_value_of(input.parameter, value)));
    values[i] = value < kind.least ? kind.least : value;
  });
}

void Weather::diffuse(LaneMask lanes, const Diffusion& diffusion) const {
  if (lanes == 0) return;
  if (!parcels_.is_batch) {
    Vec position = lane_of(parcels_.position, 0);
    diffusion.apply(position, parcels_.time[0], field_, pieces_[0], *parcels_.randoms);
    return set_lane(parcels_.position, 0, position);
  }
  alignas(64) Lanes<double> across, upward;
  detail::fill(across, diffusion.horizontal), detail::fill(upward, diffusion.vertical);
  Diffusion::apply(lanes, parcels_.position, parcels_.time, field_, pieces_, across, upward,
                   parcels_.randoms);
}

void Weather::refuse_diameter(double metres) const {
  complaint_.misuse(fmt::format("has a diameter of {} m; give one from {} to {}, in metres", metres,
                                job::diameter_min, job::diameter_max));
}

}  // namespace tidewright::physics

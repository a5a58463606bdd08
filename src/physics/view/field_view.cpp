#include "physics/view/field_view.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "physics/calls/bunch.hpp"
#include "physics/calls/float_mode.hpp"

namespace tidewright::physics {
namespace {

using detail::OfAir;
using Kind = Turns::Topic::Kind;

constexpr double height_max = 1e6;
constexpr double nan = std::numeric_limits<double>::quiet_NaN();
constexpr int reads_of_nan_max = 100'000;

std::string bad_place(const Vec& position, double time) {
  return fmt::format("read the field at a NaN or infinite position or time: ({}) at {}",
                     fmt::join(position, ", "), time);
}

std::string bad_height(double height) { return fmt::format("asked for z at a height of {} m", height); }

// So few are quicker one at a time.
bool has_at_most(int count, LaneMask lanes) {
  for (; count > 0; --count) lanes &= lanes - 1;
  return lanes == 0;
}

double lag_of(const field::Description& field, std::size_t variable) {
  return variable < field.variables.size() ? field.variables[variable].lag.value_or(0) : 0;
}

}  // namespace

void FieldView::for_batch_steps(const detail::Bunch& bunch) {
  use_ = Use::batch_steps;
  bunch_ = &bunch;
  reads_of_nan_ = 0;
  lookahead_.forget();
  scalars_.forget();
}

void FieldView::for_single_steps(const detail::Bunch& bunch, double dt) {
  use_ = Use::single_steps;
  bunch_ = nullptr;
  reads_of_nan_ = 0;
  lone_reads_ = 0;
  lookahead_.begin(bunch, dt);
  scalars_.begin(bunch, progress_.lane, dt);
}

void FieldView::for_steps_in(Turns* turns) {
  for_seeds();
  use_ = Use::single_steps;
  reads_of_nan_ = 0;
  turns_ = turns;
}

LaneMask FieldView::try_answers(const Turns::Topic& topic, LaneMask lanes, const Turns::Questions& asked,
                                Vecs& values) const {
  constexpr double finite = std::numeric_limits<double>::max();
  const auto& [positions, times, heights] = asked;
  const int count = std::bit_width(lanes);
  for (const Lanes<double>* each : {&positions[0], &positions[1], &positions[2], &times})
    lanes &= ~field::beyond(sampler_.set(), *each, finite);
  if (lanes == 0 || !std::isfinite(topic.dt)) return 0;
  if (topic.kind == Kind::wind_or_scheme) {
    const auto question = static_cast<detail::Question>(topic.which);
    if (question == detail::Question::wind)
      return lanes & ~sampler_.try_wind(count, positions, times, values);
    copy_lanes(positions, values);
    return lanes & ~sampler_.try_advect(scheme_of(question), count, values, times, topic.dt);
  }
  if (topic.kind == Kind::scalar)
    sampler_.try_scalar(topic.which, count, positions, times, values[0]);
  else
    try_air(static_cast<OfAir>(topic.which), lanes, positions, times, heights, values[0]);
  return lanes & ~field::beyond(sampler_.set(), values[0], finite);
}

void FieldView::for_seeds() {
  use_ = Use::records;  // a fill value is NaN, and ends nothing
  bunch_ = nullptr;
  lookahead_.forget();
  scalars_.forget();
}

void FieldView::for_records(const detail::Bunch& bunch, LaneMask lanes) {
  use_ = Use::records;
  bunch_ = nullptr;
  lookahead_.forget();
  if (3 * std::popcount(lanes) > bunch.size)
    scalars_.begin(bunch, progress_.lane, 0);
  else
    scalars_.forget();
}

void FieldView::for_records_of_a_batch(const detail::Bunch& bunch, LaneMask lanes) {
  for_records(bunch, lanes);
  bunch_ = &bunch;
}

// An adaptive scheme may try for ever to get rid of a NaN. Its step is to be undone, so it need not finish.
void FieldView::note_fill_value() const {
  if (use_ == Use::records) return;
  if (progress_.lane == Progress::whole_batch)
    progress_.one_is_missing = 1;
  else
    progress_.missing |= LaneMask{1} << progress_.lane;
  if (++reads_of_nan_ > reads_of_nan_max) complaint_.misuse("kept reading the field after a fill value");
}

[[gnu::noinline]] Vec FieldView::read(const Vec& position, double time, auto sample) const {
  if (is_finite(position) && std::isfinite(time)) {
    if (const Vec values = sample(); is_finite(values)) return values;
  } else if (use_ != Use::records && !progress_.met_fill_value()) {
    complaint_.misuse(bad_place(position, time));
  }
  note_fill_value();
  return {nan, nan, nan};
}

void FieldView::read_undone(LaneMask undone, const Vecs& positions, const Lanes<double>& times, auto sample,
                            auto keep) const {
  for (; undone != 0; undone &= undone - 1) {
    const int lane = std::countr_zero(undone);
    const Vec position = lane_of(positions, lane);
    Vec values{nan, nan, nan};
    if (is_finite(position) && std::isfinite(times[lane])) {
      values = sample(position, times[lane]);
    } else if (use_ != Use::records && (progress_.missing >> lane & 1) == 0 &&
               progress_.one_is_missing == 0) {
      complaint_.misuse(bad_place(position, times[lane]));
    }
    if (!is_finite(values) && use_ != Use::records) {
      progress_.missing |= LaneMask{1} << lane;
      if (++reads_of_nan_ > reads_of_nan_max) note_fill_value();
    }
    if (!is_finite(values)) values = {nan, nan, nan};
    keep(lane, values);
  }
}

LaneMask FieldView::in_batch(LaneMask lanes) const {
  if (!bunch_) complaint_.misuse("read the field for a batch, but was given one particle");
  return lanes & field::first_lanes(bunch_->size);
}

Vec FieldView::work_out(detail::Question question, double x, double y, double z, double time,
                        double dt) const {
  if (turns_ &&
      turns_->ask({Kind::wind_or_scheme, static_cast<std::uint32_t>(question), dt}, {x, y, z}, time))
    return {turns_->answer(0), turns_->answer(1), turns_->answer(2)};
  if (!FloatMode::is_usual())
    return in_usual_mode([=, this] { return work_out(question, x, y, z, time, dt); });
  const Vec position = field::stored_together(x, y, z);
  lookahead_.consider(question, position, time, dt);
  if (cue().next->has(cue().lane, question, position, time, dt)) return cue().next++->of(cue().lane);

  ++lone_reads_;
  Vec value = position;
  if (question == detail::Question::wind) {
    if (sampler_.try_wind(position, time, value)) return value;
    return read(position, time, [&] { return sampler_.wind(position, time); });
  }
  const field::Scheme& scheme = scheme_of(question);
  if (sampler_.try_advect(scheme, value, time, dt)) return value;
  value = read(position, std::isfinite(dt) ? time : dt,
               [&] { return sampler_.advect(scheme, position, time, dt); });
  return is_finite(value) || use_ == Use::records ? value : position;
}

void FieldView::wind(LaneMask lanes, const Vecs& positions, const Lanes<double>& times, Vecs& winds) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { wind(lanes, positions, times, winds); });
  lanes = in_batch(lanes);
  Vecs& results = &winds == &positions ? results_ : winds;
  const bool few = has_at_most(2, lanes);
  read_undone(
      few ? lanes : lanes & sampler_.try_wind(std::bit_width(lanes), positions, times, results), positions,
      times, [&](const Vec& position, double time) { return sampler_.wind(position, time); },
      [&](int lane, const Vec& value) { set_lane(results, lane, value); });
  if (&results != &winds) copy_lanes(results, winds);
}

void FieldView::advect(LaneMask lanes, detail::Question named, Vecs& positions, const Lanes<double>& times,
                       double dt) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { advect(lanes, named, positions, times, dt); });
  const field::Scheme& scheme = scheme_of(named);
  lanes = in_batch(lanes);
  if (lanes == 0) return;
  if (!std::isfinite(dt)) complaint_.misuse("asked for a step whose length is NaN or infinite");
  read_undone(
      lanes & sampler_.try_advect(scheme, std::bit_width(lanes), positions, times, dt), positions, times,
      [&](const Vec& position, double time) { return sampler_.advect(scheme, position, time, dt); },
      [&](int lane, const Vec& to) {
        if (is_finite(to) || use_ == Use::records) set_lane(positions, lane, to);
      });
}

void FieldView::scalar(LaneMask lanes, std::string_view name, const Vecs& positions,
                       const Lanes<double>& times, Lanes<double>& values) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { scalar(lanes, name, positions, times, values); });
  const std::size_t variable = variable_named(name);
  lanes = in_batch(lanes);
  Lanes<double>& results = results_[0];  // `values` may be among the arguments
  const double lag = lag_of(field_, variable);
  const bool few = lag != 0 || has_at_most(4, lanes);
  if (!few) sampler_.try_scalar(variable, std::bit_width(lanes), positions, times, results);
  for (LaneMask rest = few ? lanes : 0; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    results[lane] = sampler_.try_scalar(variable, lane_of(positions, lane), times[lane] - lag);
  }
  const LaneMask undone = lanes & field::beyond(sampler_.set(), results, std::numeric_limits<double>::max());
  read_undone(
      undone, positions, times,
      [&](const Vec& position, double time) { return Vec{sampler_.scalar(variable, position, time - lag)}; },
      [&](int lane, const Vec& value) { results[lane] = value[0]; });
  values = results;
}

double FieldView::scalar(std::string_view name, const Vec& position, double time) const {
  if (turns_ && lag_of(field_, variable_named(name)) == 0 &&
      turns_->ask({Kind::scalar, static_cast<std::uint32_t>(variable_named(name))}, position, time))
    return turns_->answer();
  const double* guessed = scalars_.find(name, position, time);
  if (guessed && std::isfinite(*guessed)) return *guessed;
  return work_out_scalar(name, position, time, guessed != nullptr);
}

[[gnu::noinline]] double FieldView::work_out_scalar(std::string_view name, const Vec& position, double time,
                                                    bool was_guessed) const {
  if (!FloatMode::is_usual())
    return in_usual_mode([&] { return work_out_scalar(name, position, time, was_guessed); });
  const std::size_t variable = variable_named(name);
  if (const double lag = lag_of(field_, variable); lag != 0)
    return read(position, time, [&] { return Vec{sampler_.scalar(variable, position, time - lag)}; })[0];
  ++lone_reads_;
  if (!was_guessed) scalars_.consider(variable, position, time, lookahead_.last_given());
  if (const float value = sampler_.try_scalar(variable, position, time); std::isfinite(value)) return value;
  return read(position, time, [&] { return Vec{sampler_.scalar(variable, position, time)}; })[0];
}

field::Walls FieldView::read_walls(const Vec& position, double time) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { return read_walls(position, time); });
  const Vec both = read(position, time, [&] {
    const field::Walls walls = sampler_.walls(position, time);
    return Vec{walls.low, walls.high};
  });
  return {both[0], both[1]};
}

void FieldView::check_air(OfAir question) const {
  if (question >= OfAir::surface_pressure && !has_ground())
    complaint_.misuse(fmt::format("asked about the ground, but the field has none; name it in {}",
                                  field_.vertical.key_of_ground()));
  if (question == OfAir::surface_pressure ? pascals_per_unit() == 0
                                          : question < OfAir::surface_pressure && !has_air())
    complaint_.misuse(fmt::format(
        "asked about the air, but z is not a pressure{}",
        field_.vertical.heights && !has_air() ? "; name field.level_pressures and field.temperature" : ""));
}

[[gnu::always_inline]] inline double FieldView::sample_air(OfAir question, const Vec& position, double time,
                                                           double height) const {
  switch (question) {
    case OfAir::temperature: return air_.temperature(position, time);
    case OfAir::density: return air_.density(position, time);
    case OfAir::height: return air_.height(position, time);
    case OfAir::z_at_height: return air_.z_at_height(position, time, height);
    default:
      return field_.vertical.heights ? sampler_.walls(position, time).high : air_.ground(position, time);
  }
}

void FieldView::try_air(OfAir question, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                        const Lanes<double>& heights, Lanes<double>& values) const {
  switch (question) {
    case OfAir::temperature: return air_lanes_->temperatures(lanes, positions, times, values);
    case OfAir::density: return air_lanes_->densities(lanes, positions, times, values);
    case OfAir::height: return air_lanes_->heights(lanes, positions, times, values);
    case OfAir::z_at_height: return air_lanes_->z_at_heights(lanes, positions, times, heights, values);
    default:
      if (!field_.vertical.heights) return air_lanes_->grounds(lanes, positions, times, values);
      alignas(64) Lanes<double> lows;
      return air_lanes_->walls(lanes, positions, times, lows, values);
  }
}

[[gnu::always_inline]] inline double FieldView::read_air(OfAir question, const Vec& position, double time,
                                                         double height) const {
  const auto work = [&] {
    const bool is_sound = is_finite(position) && std::isfinite(time);
    const double value = is_sound ? sample_air(question, position, time, height) : nan;
    return std::isfinite(value) ? value : read(position, time, [&] { return Vec{value}; })[0];
  };
  check_air(question);
  ++lone_reads_;
  return FloatMode::is_usual() ? work() : in_usual_mode(work);
}

[[gnu::always_inline]] inline bool FieldView::ask_in_turn(OfAir question, const Vec& position, double time,
                                                          double height) const {
  if (!turns_) return false;
  check_air(question);
  return turns_->ask({Kind::air, static_cast<std::uint32_t>(question)}, position, time, height);
}

template <OfAir question>
[[gnu::noinline]] double FieldView::guess_or_read_air(const Vec& position, double time) const {
  const double* guessed = scalars_.find(question, position, time);
  if (!guessed) {
    guessed = scalars_.consider(
        question, position, time, lookahead_.last_given(), [&](LaneMask lanes, detail::Answers& answers) {
          const auto work = [&] {
            try_air(question, lanes, answers.position, answers.time, {}, answers.values[0]);
          };
          check_air(question);
          FloatMode::is_usual() ? work() : in_usual_mode(work);
        });
  }
  return guessed && std::isfinite(*guessed) ? *guessed : read_air(question, position, time);
}

double FieldView::air_temperature(const Vec& position, double time) const {
  if (ask_in_turn(OfAir::temperature, position, time)) return turns_->answer();
  return guess_or_read_air<OfAir::temperature>(position, time);
}

double FieldView::air_density(const Vec& position, double time) const {
  if (ask_in_turn(OfAir::density, position, time)) return turns_->answer();
  return guess_or_read_air<OfAir::density>(position, time);
}

double FieldView::surface_pressure(const Vec& position, double time) const {
  if (ask_in_turn(OfAir::surface_pressure, position, time)) return turns_->answer();
  return guess_or_read_air<OfAir::surface_pressure>(position, time);
}

double FieldView::height(const Vec& position, double time) const {
  if (ask_in_turn(OfAir::height, position, time)) return turns_->answer();
  return guess_or_read_air<OfAir::height>(position, time);
}

double FieldView::z_at_height(const Vec& position, double time, double height) const {
  if (!(std::abs(height) < height_max) && use_ != Use::records && !progress_.met_fill_value())
    complaint_.misuse(bad_height(height));
  if (ask_in_turn(OfAir::z_at_height, position, time, height)) return turns_->answer();
  return read_air(OfAir::z_at_height, position, time, height);
}

void FieldView::air(OfAir question, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                    Lanes<double>& values) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { air(question, lanes, positions, times, values); });
  lanes = in_batch(lanes);
  if (lanes == 0) return;
  check_air(question);
  Lanes<double>& results = results_[0];  // `values` may be among the arguments
  LaneMask undone = lanes;
  if (!has_at_most(2, lanes)) {
    try_air(question, lanes, positions, times, values, results);
    undone &= field::beyond(sampler_.set(), results, std::numeric_limits<double>::max());
  }
  if (question == OfAir::z_at_height && use_ != Use::records && progress_.one_is_missing == 0) {
    if (const LaneMask wrong =
            lanes & ~progress_.missing & field::beyond(sampler_.set(), values, std::nextafter(height_max, 0)))
      complaint_.misuse(bad_height(values[std::countr_zero(wrong)]));
  }
  for (; undone != 0; undone &= undone - 1) {
    const double height = values[std::countr_zero(undone)];
    read_undone(
        undone & -undone, positions, times,
        [&](const Vec& position, double time) { return Vec{sample_air(question, position, time, height)}; },
        [&](int lane, const Vec& value) { results[lane] = value[0]; });
  }
  for (; question == OfAir::top_level && !field_.vertical.heights && lanes != 0; lanes &= lanes - 1) {
    double& z = results[std::countr_zero(lanes)];
    z = sampler_.levels().cells == 0 ? 0 : sampler_.levels().walls(z).low;
  }
  values = results;
}

inline std::size_t FieldView::variable_named(std::string_view name) const {
  const auto is_named = [&](const field::Variable& variable) {
    return detail::same_name(variable.name, name);
  };
  const auto found = std::ranges::find_if(field_.variables, is_named);
  if (found == field_.variables.end()) complain_of_variable(name);
  return found - field_.variables.begin();
}

void FieldView::complain_of_variable(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const field::Variable& variable : field_.variables) names.push_back(variable.name);
  complaint_.misuse(
      fmt::format("read the variable '{:.200}', but the field has only {}; add it to field.scalars", name,
                  fmt::join(names, ", ")));
}

std::int32_t FieldView::checked(std::string_view what, std::int64_t index, std::size_t count) const {
  if (index >= 0 && std::cmp_less(index, count)) return static_cast<std::int32_t>(index);
  if (forgives_indices_) return 0;
  if (progress_.met_fill_value()) {  // the index may have come from the NaN
    note_fill_value();
    return 0;
  }
  complaint_.misuse(fmt::format("used the {} index {}, which is out of range: it runs from 0 to {}", what,
                                index, count - 1));
}

std::int32_t FieldView::ascending(int axis, std::int64_t index) const {
  const field::Axis& along = field_.axes[axis];
  const std::int32_t stored = checked(std::array{"x", "y", "z"}[axis], index, along.points.size());
  return along.reversed ? static_cast<std::int32_t>(along.points.size()) - 1 - stored : stored;
}

double FieldView::at(std::string_view variable, std::int64_t i, std::int64_t j, std::int64_t k,
                     std::int64_t snapshot) const {
  if (!sampler_.grid().has_axes())
    complaint_.misuse(
        "read a raw value, which a curvilinear, projected or staggered grid does not offer; read a scalar");
  const std::size_t named = variable_named(variable);
  const field::Index point = {ascending(0, i), ascending(1, j), ascending(2, k)};
  const float value = sampler_.raw(named, point, checked("snapshot", snapshot, field_.times.size()));
  return std::isnan(value) ? nan : value;
}

std::array<int, 3> FieldView::shape() const {
  const auto points = [&](int a) { return static_cast<int>(field_.axes[a].points.size()); };
  return {points(0), points(1), points(2)};
}

double FieldView::coordinate(int axis, std::int64_t index) const {
  axis = checked("axis", axis, 3);
  if (!sampler_.grid().has_axes() && axis < 2)
    complaint_.misuse(
        "asked for a coordinate along x or y, which a curvilinear, projected or staggered grid does not "
        "offer");
  if (field_.vertical.heights && axis == 2)
    complaint_.misuse(
        "asked for the z of a level, which differs from place to place; read its heights as a scalar");
  return field_.axes[axis].points[ascending(axis, index)];
}

double FieldView::snapshot_time(std::int64_t snapshot) const {
  return field_.times[checked("snapshot", snapshot, field_.times.size())];
}

}  // namespace tidewright::physics

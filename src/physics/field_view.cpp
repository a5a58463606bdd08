#include "physics/field_view.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "physics/bunch.hpp"
#include "physics/same_name.hpp"

namespace tidewright::physics {
namespace {

constexpr double nan = std::numeric_limits<double>::quiet_NaN();

std::string bad_place(const Vec& position, double time) {
  return fmt::format("read the field at a NaN or infinite position or time: ({}) at {}",
                     fmt::join(position, ", "), time);
}

}  // namespace

void FieldView::for_batch_steps(const detail::Bunch& bunch) {
  use_ = Use::batch_steps;
  bunch_ = &bunch;
  missing_ = 0;
  scalars_.forget();
}

void FieldView::for_single_steps(const detail::Bunch& bunch, double dt) {
  use_ = Use::single_steps;
  lookahead_.begin(bunch, dt);
  scalars_.begin(bunch, cue.lane, dt);
}

void FieldView::for_turns(detail::Round& round) {
  use_ = Use::single_steps;
  lookahead_.forget();
  scalars_.forget();
  cue.turn.round = &round;
}

void FieldView::for_records(const detail::Bunch& bunch, field::LaneMask lanes, const int& lane) {
  use_ = Use::records;
  lookahead_.forget();
  if (3 * std::popcount(lanes) > bunch.size)
    scalars_.begin(bunch, lane, 0);
  else
    scalars_.forget();
}

[[gnu::noinline]] Vec FieldView::read(const Vec& position, double time, auto sample) const {
  if (!is_finite(position) || !std::isfinite(time)) {
    if (use_ != Use::records) complaint_.misuse(bad_place(position, time));
    return {nan, nan, nan};
  }
  const Vec values = sample();
  if (is_finite(values)) return values;
  if (use_ != Use::records) complaint_.raise({Complaint::Reason::Kind::fill_value});
  return {nan, nan, nan};
}

// A lane that meets a fill value is given zeros, so that the rest of the batch can finish the step.
void FieldView::read_undone(field::LaneMask undone, const Vecs& positions, const Lanes<double>& times,
                            Vecs& results, auto sample) const {
  for (; undone != 0; undone &= undone - 1) {
    const int lane = std::countr_zero(undone);
    const field::LaneMask bit = field::LaneMask{1} << lane;
    Vec values{};
    if ((missing_ & bit) == 0) {
      const Vec position = lane_of(positions, lane);
      if (!is_finite(position) || !std::isfinite(times[lane]))
        complaint_.misuse(bad_place(position, times[lane]));
      values = sample(position, times[lane]);
      if (!is_finite(values)) missing_ |= bit;
    }
    set_lane(results, lane, missing_ & bit ? Vec{} : values);
  }
}

int FieldView::batch_size() const {
  if (use_ != Use::batch_steps) complaint_.misuse("read the field for a batch, but was given one particle");
  return bunch_->size;
}

Vec FieldView::work_out(detail::Question question, double x, double y, double z, double time,
                        double dt) const {
  const Vec position = field::stored_together(x, y, z);
  lookahead_.consider(question, position, time, dt);
  if (cue.next->has(cue.lane, question, position, time, dt)) return cue.next++->of(cue.lane);

  Vec value = position;
  if (question == detail::Question::wind) {
    if (sampler_.try_wind(position, time, value)) return value;
    return read(position, time, [&] { return sampler_.wind(position, time); });
  }
  const field::Scheme& scheme = scheme_of(question);
  if (sampler_.try_advect(scheme, value, time, dt)) return value;
  return read(position, std::isfinite(dt) ? time : dt,
              [&] { return sampler_.advect(scheme, position, time, dt); });
}

void FieldView::wind(const Vecs& positions, const Lanes<double>& times, Vecs& winds) const {
  const int size = batch_size();
  Vecs& results = &winds == &positions ? results_ : winds;
  read_undone(sampler_.try_wind(size, positions, times, results), positions, times, results,
              [&](const Vec& position, double time) { return sampler_.wind(position, time); });
  if (&results != &winds) copy_lanes(results, winds);
}

void FieldView::advect(detail::Question named, Vecs& positions, const Lanes<double>& times, double dt) const {
  const field::Scheme& scheme = scheme_of(named);
  const int size = batch_size();
  if (!std::isfinite(dt)) complaint_.misuse("asked for a step whose length is NaN or infinite");
  read_undone(sampler_.try_advect(scheme, size, positions, times, dt), positions, times, positions,
              [&](const Vec& position, double time) { return sampler_.advect(scheme, position, time, dt); });
}

double FieldView::scalar(std::string_view name, const Vec& position, double time) const {
  const double* guessed = scalars_.find(name, position, time);
  if (guessed && std::isfinite(*guessed)) return *guessed;
  return work_out_scalar(name, position, time, guessed != nullptr);
}

[[gnu::noinline]] double FieldView::work_out_scalar(std::string_view name, const Vec& position, double time,
                                                    bool was_guessed) const {
  const std::size_t variable = variable_named(name);
  if (!was_guessed) scalars_.consider(variable, position, time, lookahead_.last_given());
  if (const float value = sampler_.try_scalar(variable, position, time); std::isfinite(value)) return value;
  return read(position, time, [&] { return Vec{sampler_.scalar(variable, position, time)}; })[0];
}

Vec FieldView::moved_on_sphere(double x, double y, double z, double east, double north, double up) const {
  return sampler_.moved({x, y, z}, {east, north, up});
}

inline std::size_t FieldView::variable_named(std::string_view name) const {
  const auto is_named = [&](const field::Variable& variable) { return same_name(variable.name, name); };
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
  return field_.axes[axis].points[ascending(axis, index)];
}

double FieldView::snapshot_time(std::int64_t snapshot) const {
  return field_.times[checked("snapshot", snapshot, field_.times.size())];
}

}  // namespace tidewright::physics

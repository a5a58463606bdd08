#include "export/mass_loss.hpp"

#include <fmt/format.h>

#include <cmath>

#include "dataset/cf/variable.hpp"
#include "job/atmosphere.hpp"
#include "job/grids.hpp"
#include "job/same_units.hpp"

namespace tidewright::exports {

using enum job::Grid::WeightKind;

MassLoss::MassLoss(const job::Job& job, const job::Grid& grid)
    : job_(job),
      grid_(grid),
      watches_stops_(job::deposits(job.physics) && job::kind_of_weight(job, grid) == factor) {
  const bool watches_amounts = job.physics.builtin.empty() && grid.weight.empty() && grid.weight_is != factor;
  std::size_t offset = 0;
  for (const job::Column& column : job.physics.columns) {
    const Recorded recorded{&column, std::exchange(offset, offset + column.bytes())};
    if (column.name == "mass") mass_ = recorded;
    if (column.name == grid.weight) weight_ = recorded;
    if (!watches_amounts || dataset::cf::is_any_of(column.name, {"x", "y", "z", "lon", "lat"})) continue;
    const bool is_pure = column.units.empty() || column.units == "1",
               is_declared = dataset::cf::is_any_of(column.name, {"mass"}) || column.units.ends_with("Bq") ||
                             (!is_pure && (job::ratio_of_units(column.units, "kg") ||
                                           job::ratio_of_units(column.units, "mol")));
    const bool is_real = column.type == job::Column::Type::f64 || column.type == job::Column::Type::f32;
    if (is_declared || (is_pure && is_real)) amounts_.push_back({recorded, is_declared});
  }
}

void MassLoss::add(std::span<const job::Track> tracks) {
  if (!needs_records()) return;
  const std::size_t bytes = job_.record_bytes();
  for (const job::Track& track : tracks) {
    if (track.steps.size() < 2) continue;  // it took no step
    const auto value = [&](Recorded of, std::size_t record) {
      return of.column->number_at(&track.values[record * bytes + of.offset]);
    };
    const std::size_t last = track.steps.size() - 1;
    if (watches_stops_ && !depleted_ && track.ending == job::Ending::stopped &&
        track.steps[last] < job_.timeline.steps && (!mass_.column || value(mass_, last) == 0) &&
        (!weight_.column || value(weight_, last) != 0))
      depleted_ = track.trajectory;
    for (Amount& each : amounts_) {
      // A job that goes on starts with what the earlier one left.
      const double first = value(each.recorded, 0);
      each.may_be_one &= first == 1 || (job_.seeding.continued > 0 && first >= 0 && first < 1);
      for (std::size_t record = 1; record <= last; ++record) {
        const double before = value(each.recorded, record - 1), now = value(each.recorded, record);
        each.falls |= std::abs(now) < std::abs(before);
        each.may_be_one &= now >= 0 && now <= before;
      }
    }
  }
}

Result<> MassLoss::check() const {
  if (depleted_) {
    return bad_input(
        fmt::format("--as footprint: deposition stopped trajectory {} when nothing was left of it, but a gas "
                    "that the grid "
                    "\"{}\" counts would have gone on. {}; for this one, give the grid weight = \"mass\"",
                    *depleted_, grid_.name, job::how_to_get_an_inert_footprint(job_.physics)));
  }
  for (const Amount& each : amounts_) {
    if (!each.falls || !(each.is_declared || each.may_be_one)) continue;
    return bad_input(
        fmt::format("--as footprint: the physics takes from \"{0}\", but the grid \"{1}\" counts particles; "
                    "add to its [[grid]]:\n"
                    "  weight = \"{0}\"\n  weight_is = \"{2}\"\n"
                    "If the gas does not decay, add only weight_is = \"factor\", or --weight-is factor",
                    each.recorded.column->name, grid_.name, each.is_declared ? "amount" : "factor"));
  }
  return {};
}

}  // namespace tidewright::exports

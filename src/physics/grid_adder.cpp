#include "physics/grid_adder.hpp"

#include <fmt/format.h>

#include "field/air.hpp"

namespace tidewright::physics {
namespace {

using AirSum = job::Grid::AirSum;

// The lanes, of these, for which it holds.
LaneMask where(LaneMask lanes, auto holds) {
  LaneMask found = 0;
  for (; lanes != 0; lanes &= lanes - 1) found |= holds(std::countr_zero(lanes)) ? lanes & -lanes : 0;
  return found;
}

}  // namespace

GridAdder::GridAdder(const job::Job& job, Runner& runner)
    : job_(job), runner_(runner), record_bytes_(job.record_bytes()) {
  const auto source_of = [&](const std::string& name) -> std::optional<Source> {
    for (std::size_t offset = 0; const job::Column& column : job.physics.columns) {
      if (column.name == name) return Source{offset, column.type};
      offset += column.bytes();
    }
    return std::nullopt;
  };
  for (const job::Grid& grid : job.grids) {
    grids_.push_back({grid, sums::Binner(job, grids_.size(), table_), source_of(grid.weight),
                      source_of(grid.vertical), source_of(grid.class_column)});
    const Plan& plan = grids_.back();
    needs_records_ |= plan.weight || plan.vertical || plan.class_number;
    needs_heights_ |= !grid.vertical.empty() && !plan.vertical;
    needs_densities_ |= grid.air_sum != AirSum::none;
  }
}

void GridAdder::begin(std::uint32_t member) {
  for (Plan& plan : grids_) plan.binner.begin(member);
  if (table_.size() > 0) table_.take();
}

void GridAdder::take(sums::Entries& into) {
  for (Plan& plan : grids_) plan.binner.flush();
  if (table_.size() == 0) return;
  const sums::Entries entries = table_.take();
  into.insert(into.end(), entries.begin(), entries.end());
}

Result<> GridAdder::add_to_all(const Bunch& bunch, LaneMask lanes) {
  Result<ByteView> records;
  if (needs_records_) records = runner_.record(bunch, lanes);
  TW_TRY(records);
  if (needs_heights_ || needs_densities_) {
    TW_TRY(runner_.read([&](field::Sampler& sampler) {
      const field::Air air(job_.field, sampler);
      for (LaneMask rest = lanes; rest != 0; rest &= rest - 1) {
        const int lane = std::countr_zero(rest);
        if (needs_heights_) heights_[lane] = air.height(lane_of(bunch.position, lane), bunch.time[lane]);
        if (needs_densities_) densities_[lane] = air.density(lane_of(bunch.position, lane), bunch.time[lane]);
      }
    }));
  }
  for (Plan& plan : grids_) TW_TRY(add_to(plan, bunch, lanes, *records));
  return {};
}

void GridAdder::unpack(Source source, LaneMask lanes, ByteView records, Lanes<double>& values) const {
  const auto unpack_as = [&]<class T>(T) {
    for (const std::byte* at = records.data() + source.offset; lanes != 0; lanes &= lanes - 1) {
      values[std::countr_zero(lanes)] = static_cast<double>(load<T>(at));
      if ((lanes & (lanes - 1)) != 0) at += record_bytes_;
    }
  };
  using enum job::Column::Type;
  if (source.type == f64) unpack_as(double{});
  if (source.type == f32) unpack_as(float{});
  if (source.type == i64) unpack_as(std::int64_t{});
  if (source.type == i32) unpack_as(std::int32_t{});
}

Result<> GridAdder::add_to(Plan& plan, const Bunch& bunch, LaneMask lanes, ByteView records) {
  const job::Grid& grid = plan.grid;
  const auto refuse = [&](LaneMask wrong, const Lanes<double>& values, std::string_view what,
                          std::string_view rule) {
    const int lane = std::countr_zero(wrong);
    return tl::unexpected(runner_.blame(
        bunch, lane, Function::record,
        fmt::format("gave {} = {} for the grid \"{}\"; {}", what, values[lane], grid.name, rule)));
  };
  if (plan.weight) unpack(*plan.weight, lanes, records, weights_);
  if (plan.class_number) unpack(*plan.class_number, lanes, records, numbers_);
  if (plan.vertical) unpack(*plan.vertical, lanes, records, verticals_);
  const Lanes<double>& z = plan.vertical ? verticals_ : grid.vertical.empty() ? bunch.position[2] : heights_;

  if (!grid.vertical.empty()) {
    // Where the field has a gap, a particle has no height, and so no cell.
    const LaneMask unknown = where(lanes, [&](int lane) { return !std::isfinite(z[lane]); });
    if (unknown != 0 && grid.vertical != "height")
      return refuse(unknown, z, grid.vertical, "it must be finite");
    lanes &= ~unknown;
  }
  const auto is_too_large = [](double weight) { return !(std::abs(weight) <= sums::term_max); };
  if (const LaneMask wrong =
          where(plan.weight ? lanes : 0, [&](int lane) { return is_too_large(weights_[lane]); }))
    return refuse(wrong, weights_, grid.weight,
                  "a weight must be a number of at most 1e250, or its sum could overflow");
  const auto is_no_class = [&](int lane) {
    const double number = numbers_[lane];
    return !(number >= 0 && number < grid.classes) ||
           (classes_[lane] = static_cast<std::uint32_t>(number)) != number;
  };
  if (const LaneMask wrong = where(plan.class_number ? lanes : 0, is_no_class))
    return refuse(wrong, numbers_, grid.class_column,
                  fmt::format("a class must be a whole number from 0 to {}", grid.classes - 1));

  const bool has_air = grid.air_sum != AirSum::none;
  const auto lacks_air = [&](int lane) {
    air_weights_[lane] = 0;
    if (z[lane] < grid.edges[2].front() || z[lane] >= grid.edges[2].back()) return false;
    const double weight = plan.weight ? weights_[lane] : 1, density = densities_[lane];
    air_weights_[lane] = grid.air_sum == AirSum::times_density ? weight * density : weight / density;
    return is_too_large(air_weights_[lane] / 1e10);
  };
  if (const LaneMask wrong = where(has_air ? lanes : 0, lacks_air))
    return refuse(wrong, densities_, "a place with the air's density",
                  "look for fill values in field.temperature");

  plan.binner.add(
      lanes, {bunch.position[0], bunch.position[1], z, bunch.step, plan.class_number ? &classes_ : nullptr,
              plan.weight ? &weights_ : nullptr, has_air ? &air_weights_ : nullptr});
  return {};
}

}  // namespace tidewright::physics

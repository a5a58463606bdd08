#include "export/quantity.hpp"

#include <fmt/format.h>

#include <cmath>

#include "export/footprint.hpp"
#include "field/layer.hpp"
#include "field/maths.hpp"
#include "job/grids.hpp"

namespace tidewright::exports {
namespace {

using AirSum = job::Grid::AirSum;

std::string product(std::string_view a, std::string_view b) {
  if (a.empty() || a == "1") return std::string(b.empty() ? "1" : b);
  return b.empty() || b == "1" ? std::string(a) : fmt::format("{} {}", a, b);
}

std::string inverse(std::string_view units) {
  return units.empty() || units == "1" ? "" : fmt::format("({})-1", units);
}

std::vector<double> per_layer(const job::Grid& grid, auto measure_between) {
  std::vector<double> factors;
  for (std::size_t k = 0; k + 1 < grid.edges[2].size(); ++k)
    factors.push_back(1 / measure_between(grid.edges[2][k], grid.edges[2][k + 1]));
  return factors;
}

bool is_in_metres(const field::Description& field) {
  return field.radius > 0 ||
         (job::metres_in(field.axes[0].units) > 0 && job::metres_in(field.axes[1].units) > 0);
}

// Divides by each layer's depth. Returns the units of that.
std::string divide_by_depth(const job::Grid& grid, Scaling& scaling) {
  const double pascals = job::pascals_in(grid.vertical_units), metres = job::metres_in(grid.vertical_units);
  scaling.uses_air_sums = grid.air_sum == AirSum::times_density;
  scaling.by_layer = per_layer(grid, [&](double low, double high) {
    if (scaling.uses_air_sums) return (high - low) * pascals / field::gravity;
    if (pascals == 0) return (high - low) * (metres > 0 ? metres : 1);
    return field::standard::altitude(std::max(low, 0.0) * pascals) -
           field::standard::altitude(high * pascals);
  });
  return pascals > 0 || metres > 0 ? "m" : grid.vertical_units;
}

// Divides by each layer's kg of air for each square metre.
Result<> divide_by_air(const job::Job& job, const job::Grid& grid, Scaling& scaling) {
  const double pascals = job::pascals_in(grid.vertical_units), metres = job::metres_in(grid.vertical_units);
  scaling.uses_air_sums = grid.air_sum == AirSum::over_density;
  if (grid.edges[2].empty())
    return bad_input(
        fmt::format("--as: the air in the cells of \"{}\" cannot be weighed, since they have no layers; give "
                    "the grid a z, or for whole columns use a [[sample]]",
                    grid.name));
  if (job.field.vertical.heights && !job.field.vertical.has_air() && pascals == 0)
    return bad_input(fmt::format("--as: the air in the cells of \"{}\" cannot be weighed; {}", grid.name,
                                 job::how_to_weigh_air_on_heights));
  if (!is_in_metres(job.field) || (pascals == 0 && !scaling.uses_air_sums)) {
    return bad_input(
        fmt::format("--as: the air in the cells of \"{}\" cannot be weighed; that needs winds on pressure or "
                    "hybrid levels, and a grid whose z is pressures or heights",
                    grid.name));
  }
  scaling.by_layer = per_layer(grid, [&](double low, double high) {
    return (high - low) * (scaling.uses_air_sums ? metres : pascals / field::gravity);
  });
  return {};
}

// The units of the amount whose rate the grid sums.
Result<std::string> deposited_units(const job::Job& job, const job::Grid& grid) {
  const auto refuse = [&](std::string_view why) {
    return bad_input(fmt::format("--as: the grid \"{}\" gives no deposition, since {}", grid.name, why));
  };
  if (job.timeline.dt < 0) return refuse("the job is traced backward");
  if (!grid.edges[2].empty()) return refuse("it has layers, and rain takes from all; remove its z");
  if (!is_in_metres(job.field)) return refuse("the field's axes are not lengths");
  const std::string rate = job::weight_units(job, grid);
  for (const std::string_view ending : {" s-1", " s**-1", " s^-1", "/s"})
    if (rate.ends_with(ending)) return rate.substr(0, rate.size() - ending.size());
  return refuse(
      R"(its weight is not recorded for each second, as in "kg s-1"; use weight = "deposit", "dry" or "wet")");
}

}  // namespace

std::vector<double> per_area(const field::Description& field, const job::Grid& grid) {
  const auto& [x, y, z] = grid.edges;
  const double unit = field.radius > 0 ? field.radius * field.radius * field::maths::degree
                      : is_in_metres(field)
                          ? job::metres_in(field.axes[0].units) * job::metres_in(field.axes[1].units)
                          : 1;
  const auto stretched = [&](double edge) {
    return field.radius > 0 ? field::maths::sin(edge * field::maths::degree) : edge;
  };
  std::vector<double> factors;
  for (std::size_t j = 0; j + 1 < y.size(); ++j) {
    const double depth = unit * (stretched(y[j + 1]) - stretched(y[j]));
    for (std::size_t i = 0; i + 1 < x.size(); ++i) factors.push_back(1 / (depth * (x[i + 1] - x[i])));
  }
  return factors;
}

double ppm_per_mixing_ratio(double molar_mass) { return 1e6 * air_molar_mass / (molar_mass / 1000); }

Result<Scaling> scaling_of(const job::Job& job, const job::Grid& grid, Quantity quantity, double molar_mass,
                           std::span<const double> released) {
  const std::string weight = job::weight_units(job, grid);
  const std::string what = grid.weight.empty() ? "particles" : grid.weight;
  const Step steps = job.timeline.steps;
  Scaling scaling{.by_bin = std::vector(divide_up(steps, grid.every), std::abs(job.timeline.dt)),
                  .by_class = std::vector(grid.classes, 1.0),
                  .by_layer = std::vector(grid.cells(2), 1.0),
                  .by_column = std::vector(grid.layer_cells(), 1.0)};
  if (molar_mass != 0 && quantity != Quantity::mixing_ratio)
    return bad_input("--molar-mass is only for --as mixing-ratio");
  if (quantity == Quantity::concentration || quantity == Quantity::mixing_ratio) {
    scaling.by_column = per_area(job.field, grid);
    for (std::size_t bin = 0; bin < scaling.by_bin.size(); ++bin)
      scaling.by_bin[bin] = 1.0 / std::min<std::uint64_t>(grid.every, steps - bin * grid.every);
  }
  switch (quantity) {
    case Quantity::sum:
      scaling.name = grid.name;
      scaling.long_name = grid.weight.empty() ? "residence time" : "time integral of " + what;
      scaling.units = product(weight, job.field.calendar.empty() ? "" : "s");
      break;
    case Quantity::concentration: {
      const bool is_column = grid.edges[2].empty(), has_metres = is_in_metres(job.field);
      const std::string depth = is_column ? "" : divide_by_depth(grid, scaling);
      const std::string area =
          has_metres ? "m-2" : product(inverse(job.field.axes[0].units), inverse(job.field.axes[1].units));
      scaling.name = "concentration";
      scaling.long_name = fmt::format("{} of {}", is_column ? "column density" : "concentration", what);
      scaling.units = product(weight, has_metres && depth == "m" ? "m-3" : product(area, inverse(depth)));
      break;
    }
    case Quantity::mixing_ratio:
      TW_TRY(divide_by_air(job, grid, scaling));
      if (molar_mass != 0 && weight != "kg")
        return bad_input("--molar-mass needs a grid whose weight is recorded in kg");
      if (molar_mass != 0) std::ranges::fill(scaling.by_class, ppm_per_mixing_ratio(molar_mass));
      scaling.name = "mixing_ratio";
      scaling.long_name = molar_mass != 0 ? "mole fraction" : "mixing ratio of " + what;
      scaling.units = molar_mass != 0 ? "ppm" : product(weight, "kg-1");
      break;
    case Quantity::footprint:
      TW_TRY(check_footprint(job, grid));
      TW_TRY(divide_by_air(job, grid, scaling));
      for (std::size_t c = 0; c < released.size(); ++c) scaling.by_class[c] = air_molar_mass / released[c];
      scaling.name = "footprint";
      scaling.long_name = "footprint";
      scaling.units = "ppm umol-1 m2 s";
      break;
    case Quantity::deposition: {
      const Result<std::string> amount = deposited_units(job, grid);
      TW_TRY(amount);
      scaling.by_column = per_area(job.field, grid);
      scaling.name = "deposition";
      scaling.long_name = what == "deposit"                ? "deposition so far"
                          : what == "dry" || what == "wet" ? what + " deposition so far"
                                                           : what + " so far";
      scaling.units = product(*amount, "m-2");
      break;
    }
  }
  return scaling;
}

}  // namespace tidewright::exports

#include "job/samples/sample_keys.hpp"

#include <fmt/format.h>

#include "job/grids.hpp"
#include "job/molar_mass.hpp"
#include "job/same_units.hpp"
#include "job/samples/sample_table.hpp"
#include "job/table.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr double radius_max = 5e6, default_depth = 100;
constexpr std::size_t cells_max = 1 << 24, packed_bytes_max = 5 * MiB;
constexpr double terms_max = 0x1p39;  // of a sums::Sum

// Returns whether the job gives them from the ground up.
bool read_levels(const Section& section, Samples& samples) {
  if (section.has("sigma") && section.has("pressure"))
    section.refuse("sigma", "pressure gives the kernel's levels too; remove one or the other");
  if (!section.has("sigma") && !section.has("pressure") && !section.has("kernel")) return false;
  samples.are_levels_in_pascals = section.has("pressure");
  const char* key = samples.are_levels_in_pascals ? "pressure" : "sigma";
  std::vector<double>& levels = samples.levels =
      section.numbers(key, samples.are_levels_in_pascals ? "[0, 500, 1000]" : "[0, 0.5, 1]");
  const bool descends = levels.size() > 1 && levels[0] > levels[1];
  if (descends) std::ranges::reverse(levels);
  if (levels.size() < 2 || std::ranges::adjacent_find(levels, std::greater_equal()) != levels.end() ||
      levels.front() < 0 ||
      (samples.are_levels_in_pascals ? levels.back() > 1200 || levels.back() <= 1.2 : levels.back() > 1.2))
    section.refuse(
        key, fmt::format("must list two or more levels in order, {}",
                         samples.are_levels_in_pascals ? "in hPa"
                                                       : "as shares of the ground's pressure, from 0 to 1"));
  for (double& level : levels) level *= samples.are_levels_in_pascals ? 100 : 1;
  if (!section.has("kernel")) return descends;
  samples.kernels = section.numbers("kernel", "[0.4, 0.9, 1.0]");
  if (samples.kernels.size() != levels.size() ||
      std::ranges::any_of(samples.kernels, [](double value) { return std::abs(value) > 100; }))
    section.refuse("kernel", fmt::format("must have a value near 1 for each of the {} levels of {}",
                                         levels.size(), key));
  return descends;
}

Samples samples_in(const Section& section, const std::string& path, const Job& job) {
  Samples samples{.radius = section.positive("radius", "50e3"),
                  .depth = section.has("depth") ? section.positive("depth", "100") : default_depth,
                  .molar_mass = section.has("molar_mass") ? molar_mass_in(section) : 0};
  if (samples.radius < 10 || samples.radius > std::min(radius_max, job.field.radius))
    section.refuse("radius", "must be from 10 m to 5,000 km, in metres, such as 50e3");
  section.value("window", "\"1h\"");
  samples.window = steps_in(section, "window", job);
  if (samples.window > job.timeline.steps) section.refuse("window", "is longer than the run; shorten it");
  if (static_cast<double>(job.seeding.count) * samples.window > terms_max)
    section.refuse("window", "a sample could get so many steps that its sum would overflow; make it shorter");
  const bool descends = read_levels(section, samples);
  const std::string rule = section.has("outside") ? section.text("outside", "\"drop\"") : "refuse";
  if (rule != "refuse" && rule != "drop") section.refuse("outside", R"(must be "refuse" or "drop")");
  if (rule == "drop") samples.drops = true;
  try {
    read_sample_table(path, job, rule == "drop", samples);
  } catch (const Table::Malformed& malformed) {
    section.refuse("file", malformed.message);
  }
  for (std::size_t first = 0; descends && first < samples.kernels.size(); first += samples.levels.size())
    std::ranges::reverse(std::span(samples.kernels).subspan(first, samples.levels.size()));
  if (std::ranges::all_of(samples.rows, &Samples::Row::is_dropped))
    section.refuse("file", fmt::format("{} has no row within the field and the run; add some", path));
  if (const auto& pressures = job.field.vertical.pressures;
      pressures && !pressures->ground && std::ranges::any_of(samples.rows, &Samples::Row::is_column))
    section.refuse("file",
                   fmt::format("{} has columns, whose air is weighed by the pressure at the ground; name "
                               R"(that in field.surface_pressure, such as "PSFC" or "pres_sfc")",
                               path));
  if (!samples.levels.empty() && std::ranges::none_of(samples.rows, &Samples::Row::is_column))
    section.refuse(
        "file",
        fmt::format(
            "every row of {} has a height, so it is a station, and takes no kernel; remove one or the other",
            path));
  return samples;
}

}  // namespace

void read_samples(const Section& root, const std::filesystem::path& folder, Job& job) {
  for (const Section& section : root.sections("sample")) {
    section.allow_only({"name", "file", "radius", "window", "depth", "molar_mass", "kernel", "sigma",
                        "pressure", "outside", "weight", "class", "classes"});
    if (job.grids.size() == grids_max)
      root.refuse("sample", fmt::format("a job may have {} grids and samples at most", grids_max));
    const field::Vertical& vertical = job.field.vertical;
    if (vertical.heights && !vertical.has_air())
      root.refuse("sample", fmt::format("the air must be weighed; {}", how_to_weigh_air_on_heights));
    if (vertical.heights && !vertical.has_ground())
      root.refuse("sample", "the field has no ground; name it in field.ground_height");
    if (job.field.radius == 0 || !vertical.has_ground())
      root.refuse("sample",
                  "the air must be weighed, which needs winds on longitudes and latitudes, and on pressure "
                  "or hybrid levels; name the ground's pressure in field.surface_pressure");
    if (job.timeline.dt < 0)
      root.refuse("sample", "needs a job that is traced forward; for a backward one, use a grid's footprint");
    Grid grid{.name = section.text("name", "\"towers\""),
              .every = job.timeline.steps,
              .weight = section.has("weight") ? section.text("weight", "\"mass\"") : "mass",
              .air_sum = Grid::AirSum::over_density};
    check_name(section, grid, job);
    read_classes(section, job, grid);
    const std::string path = folder / section.text("file", "\"towers.csv\"");
    grid.samples = pack(samples_in(section, path, job));
    if (grid.samples->bytes.size() > packed_bytes_max)
      section.refuse("file", fmt::format("its rows take {} MiB when packed, and a job has room for {}; give "
                                         "fewer, or round the kernels to 3 places",
                                         divide_up(grid.samples->bytes.size(), MiB), packed_bytes_max / MiB));
    if (grid.cells() > cells_max)
      section.refuse("classes",
                     fmt::format("times the samples, they may be {} at most; give fewer", cells_max));
    job.inputs.push_back(path);
    job.grids.push_back(std::move(grid));
  }
}

Result<> check_sampled_columns(const Job& job, const Grid& grid) {
  for (const auto& [key, name] : {std::pair{"weight", grid.weight}, {"class", grid.class_column}}) {
    if (!name.empty() && std::ranges::count(job.physics.columns, name, &Column::name) == 0)
      return bad_input(fmt::format(
          R"(sample.{}: the physics records no "{}" for the sample "{}"; record it, or name another variable)",
          key, name, grid.name));
  }
  if (const std::string units = weight_units(job, grid); !are_same_units(units, "kg"))
    return bad_input(fmt::format(R"(sample.weight: the physics records "{}" {}; record it in "kg")",
                                 grid.weight, units.empty() ? "without units" : "in " + units));
  return {};
}

}  // namespace tidewright::job

#include "job/buried.hpp"

#include <fmt/format.h>

#include "dataset/source.hpp"
#include "field/sampler.hpp"
#include "job/windows.hpp"

namespace tidewright::job {

constexpr double scale_height = 8000;

Airspace::Airspace(field::Sampler& sampler, const field::Vec& position, double time)
    : walls_(sampler.walls(position, time)),
      z_is_height_(sampler.bricks().field().vertical.heights.has_value()),
      has_top_(sampler.levels().cells > 0) {}

bool Airspace::is_under_ground(double z, double slack) const {
  return z_is_height_ ? z < ground() - slack * scale_height : z > ground() * (1 + slack);
}

bool Airspace::is_above_top(double z, double slack) const {
  return has_top_ && (z_is_height_ ? z > top() + slack * scale_height : z < top() * (1 - slack));
}

Result<std::vector<Buried>> find_buried(const Job& job, std::span<const Seed> seeds, double slack,
                                        std::uint64_t rows_before) try {
  if (!job.field.vertical.has_uneven_walls()) return {};
  const field::Bricks bricks(job.field, {.cells = {32, 32, job.field.axes[2].cells()}});
  const Windows windows(job);
  dataset::Source source(bricks, 64 * MiB);
  field::Sampler sampler(bricks, field::best_instruction_set(), [&](field::BrickKey key) {
    const auto values = std::make_shared<float[]>(bricks.floats_max());
    for (const std::uint32_t variable : job.field.vertical.variables_of_walls())
      if (const Result<> filled = source.fill_scalar(key, variable, values.get()); !filled)
        throw filled.error();
    return field::BrickValues(values, values.get());
  });
  std::map<std::pair<std::uint32_t, field::BrickIndex>, std::vector<std::size_t>> rows;
  const auto sort_rows = [&](std::size_t first, std::size_t count) {
    rows.clear();
    for (std::size_t row = first; row < first + count; ++row)
      if (!seeds[row].has_ended())
        rows[{windows.containing(seeds[row].release), bricks.containing(seeds[row].position)}].push_back(row);
  };
  const std::uint64_t own_rows = job.seeding.continued;
  if (own_rows == 0) sort_rows(0, seeds.size());

  std::map<std::size_t, Buried> found;
  for (std::uint32_t member = 0; member < job.field.members; ++member) {
    const auto begin_of = [&](std::uint64_t nth) {
      return std::clamp(nth * own_rows, rows_before, rows_before + seeds.size()) - rows_before;
    };
    if (own_rows > 0) sort_rows(begin_of(member), begin_of(member + 1) - begin_of(member));
    for (const auto& [place, some] : rows) {
      sampler.focus_on(member, place.second, windows.snapshots(place.first));
      for (const std::size_t row : some) {
        const Airspace air(sampler, seeds[row].position, job.timeline.time_at(seeds[row].release));
        const double z = seeds[row].position[2];
        if (air.is_under_ground(z, slack)) found.try_emplace(row, Buried{row, member, air.ground()});
        if (air.is_above_top(z, slack)) found.try_emplace(row, Buried{row, member, air.top()});
      }
    }
  }
  std::vector<Buried> buried;
  for (const auto& [row, one] : found) buried.push_back(one);
  return buried;
} catch (const Error& error) {
  return tl::unexpected(error);
}

std::string why_buried(const Job& job, const Seed& seed, const Buried& buried) {
  const double z = seed.position[2];
  return fmt::format("{} is {}, which is at {:.7g} {} there{}", z,
                     (z > buried.wall) == job.field.vertical.heights.has_value() ? "above the top level"
                     : job.field.vertical.has_ground()                           ? "under the ground"
                                                                                 : "under the lowest level",
                     buried.wall, job.field.axes[2].units,
                     job.field.members > 1 ? fmt::format(" in member {}", buried.member) : "");
}

}  // namespace tidewright::job

#include "job/buried.hpp"

#include <fmt/format.h>

#include "dataset/parallel.hpp"
#include "dataset/source.hpp"
#include "field/sampler.hpp"
#include "job/windows.hpp"

namespace tidewright::job {
namespace {

constexpr double scale_height = 8000;
constexpr std::size_t threads_max = 8, seeds_for_each_thread = 4096;

// Each member goes through all of them, so they lie side by side in the order in which they are asked about.
struct Asked {
  std::pair<std::uint32_t, field::BrickIndex> window_and_brick;
  std::size_t row;
  field::Vec position;
  double time;
};

}  // namespace

field::Sampler::Fetch fetch_walls(const field::Bricks& bricks, dataset::Source& source) {
  using Room = std::shared_ptr<float[]>;
  return [&, rooms = std::make_shared<std::vector<Room>>()](field::BrickKey key) {
    const auto spare = std::ranges::find(*rooms, 1, &Room::use_count);
    const Room values =
        spare != rooms->end() ? *spare : rooms->emplace_back(std::make_shared<float[]>(bricks.floats_max()));
    const field::Box box = bricks.box(key.brick);
    for (const std::uint32_t variable : bricks.field().vertical.variables_of_walls()) {
      std::fill(values.get() + bricks.start_of(variable, box),
                values.get() + bricks.start_of(variable + 1, box), 0.0f);
      if (const Result<> filled = source.fill_scalar(key, variable, values.get()); !filled)
        throw filled.error();
    }
    return field::BrickValues(values, values.get());
  };
}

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
                                        std::uint64_t rows_before) {
  if (!job.field.vertical.has_uneven_walls()) return {};
  const field::Bricks bricks(job.field, {.cells = {32, 32, job.field.axes[2].cells()}});
  const Windows windows(job);
  dataset::Source source(bricks, 64 * MiB);
  const auto in_order = [&](std::size_t first, std::size_t end) {
    std::vector<Asked> all;
    for (std::size_t row = first; row < end; ++row) {
      const Seed& seed = seeds[row];
      if (!seed.has_ended())
        all.push_back({{windows.containing(seed.release), bricks.containing(seed.position)},
                       row,
                       seed.position,
                       job.timeline.time_at(seed.release)});
    }
    std::ranges::sort(all, {}, &Asked::window_and_brick);
    return all;
  };

  std::mutex mutex;
  std::map<std::size_t, Buried> found;
  const auto look_at = [&](std::uint32_t member, std::span<const Asked> some) -> Result<> {
    field::Sampler sampler(bricks, field::best_instruction_set(), fetch_walls(bricks, source));
    try {
      for (std::size_t i = 0; i < some.size(); ++i) {
        const auto& [place, row, position, time] = some[i];
        if (i == 0 || place != some[i - 1].window_and_brick)
          sampler.focus_on(member, place.second, windows.snapshots(place.first));
        const Airspace air(sampler, position, time);
        const bool is_under = air.is_under_ground(position[2], slack);
        if (!is_under && !air.is_above_top(position[2], slack)) continue;
        const Buried one{row, member, is_under ? air.ground() : air.top()};
        const std::lock_guard lock(mutex);
        if (Buried& first = found.try_emplace(row, one).first->second; member < first.member) first = one;
      }
    } catch (const Error& error) {
      return tl::unexpected(error);
    }
    return {};
  };

  const std::uint64_t own_rows = job.seeding.continued;
  const auto begin_of = [&](std::uint64_t member) {
    return std::clamp(member * own_rows, rows_before, rows_before + seeds.size()) - rows_before;
  };
  const std::vector<Asked> shared = in_order(0, own_rows == 0 ? seeds.size() : 0);
  const std::size_t parts = std::clamp<std::size_t>(shared.size() / seeds_for_each_thread, 1,
                                                    divide_up(threads_max, std::size_t{job.field.members}));
  const auto look_at_part = [&](std::size_t task) {
    const auto member = static_cast<std::uint32_t>(task / parts);
    if (own_rows > 0) return look_at(member, in_order(begin_of(member), begin_of(member + 1)));
    const auto start_of = [&](std::size_t part) { return shared.data() + shared.size() * part / parts; };
    return look_at(member, {start_of(task % parts), start_of(task % parts + 1)});
  };
  TW_TRY(dataset::try_in_parallel(job.field.members * parts, threads_max, look_at_part, 1));
  std::vector<Buried> buried;
  for (const auto& [row, one] : found) buried.push_back(one);
  return buried;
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

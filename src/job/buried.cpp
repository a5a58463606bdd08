#include "job/buried.hpp"

#include "dataset/source.hpp"
#include "field/sampler.hpp"
#include "job/windows.hpp"

namespace tidewright::job {

Result<std::vector<Buried>> find_buried(const Job& job, std::span<const Seed> seeds) try {
  const std::optional<std::uint32_t> ground = job.field.vertical.surface_pressure;
  if (!ground) return {};
  const field::Bricks bricks(job.field, {.cells = {32, 32, job.field.axes[2].cells()}});
  const Windows windows(job);
  dataset::Source source(bricks, 64 * MiB);
  field::Sampler sampler(bricks, field::best_instruction_set(), [&](field::BrickKey key) {
    const auto values = std::make_shared<float[]>(bricks.floats_max());
    if (const Result<> filled = source.fill_scalar(key, *ground, values.get()); !filled) throw filled.error();
    return field::BrickValues(values, values.get());
  });
  std::map<std::pair<std::uint32_t, field::BrickIndex>, std::vector<std::size_t>> rows;
  for (std::size_t row = 0; row < seeds.size(); ++row)
    rows[{windows.containing(seeds[row].release), bricks.containing(seeds[row].position)}].push_back(row);

  std::map<std::size_t, Buried> found;
  for (std::uint32_t member = 0; member < job.field.members; ++member) {
    for (const auto& [place, some] : rows) {
      sampler.focus_on(member, place.second, windows.snapshots(place.first));
      for (const std::size_t row : some) {
        const double here = sampler.ground(seeds[row].position, job.timeline.time_at(seeds[row].release));
        if (seeds[row].position[2] > here * (1 + ground_slack))
          found.try_emplace(row, Buried{row, member, here});
      }
    }
  }
  std::vector<Buried> buried;
  for (const auto& [row, one] : found) buried.push_back(one);
  return buried;
} catch (const Error& error) {
  return tl::unexpected(error);
}

}  // namespace tidewright::job

#include "physics/seeding.hpp"

#include <fmt/format.h>

namespace tidewright::physics {
namespace {

// SplitMix64, as in bench/yardstick/flows.hpp.
double seed_fraction(std::uint64_t seed, std::uint64_t id, int axis) {
  std::uint64_t z = seed + (3 * id + axis + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return static_cast<double>((z ^ (z >> 31)) >> 11) * 0x1p-53;
}

job::Seed placed(const job::Job& job, std::uint64_t id, const job::Seed* row) {
  const job::Seeding& seeding = job.seeding;
  job::Seed seed = row ? *row : job::Seed{};
  for (int a = 0; a < 3 && !row; ++a) {
    const auto [low, high] = seeding.region[a];
    seed.position[a] = low + seed_fraction(seeding.seed, id, a) * (high - low);
  }
  if (seeding.release) {
    const auto [from, until] = *seeding.release;
    const double time = from + (until - from) * static_cast<double>(id) / static_cast<double>(seeding.count);
    seed.release = job.timeline.release_step(time).value_or(0);
  }
  return seed;
}

}  // namespace

Result<job::ParticleHeader> seed_particle(const job::Job& job, Trajectory trajectory, const job::Seed* row,
                                          const field::Edges& edges, Runner& runner, Bunch& bunch) {
  const std::uint64_t id = trajectory % job.seeding.count;
  job::Seed seed = placed(job, id, row);
  edges.wrap(seed.position);
  bunch.seed = job.seeding.seed;
  bunch.member = static_cast<std::uint32_t>(trajectory / job.seeding.count);
  bunch.first_trajectory = trajectory - id;
  bunch.id[0] = id;
  bunch.step[0] = seed.release;
  bunch.time[0] = job.timeline.time_at(seed.release);
  bunch.stopped[0] = false;
  bunch.starting_values = seed.values;
  set_lane(bunch.position, 0, seed.position);
  std::memset(bunch.state(0), 0, bunch.state_size());
  TW_TRY(runner.seed(bunch));

  job::ParticleHeader header{.position = lane_of(bunch.position, 0), .trajectory = trajectory};
  if (!is_finite(header.position)) return tl::unexpected(runner.blame_position(bunch, 0, Function::seed));
  const std::optional<Step> release = job.timeline.release_step(bunch.time[0]);
  if (!release) {
    return tl::unexpected(
        runner.blame(bunch, 0, Function::seed,
                     fmt::format("set the release time to {}, outside the run from {} to {}", bunch.time[0],
                                 job.timeline.start, job.timeline.time_at(job.timeline.steps))));
  }
  edges.wrap(header.position);
  header.step = *release;
  header.flags = job::ParticleHeader::unrecorded | job::ParticleHeader::at_release |
                 (bunch.stopped[0] ? job::ParticleHeader::stopped_by_seed : 0);
  return header;
}

Result<> seed_particles(const Stage& stage, Runner& runner, job::TrajectoryRange range,
                        std::span<const job::Seed> rows, std::byte* particles) {
  const job::Job& job = *stage.job;
  TW_CHECK(rows.size() == (job.seeding.listed ? range.size() : 0));
  Bunch one(runner.state_size(), 1);
  std::memset(particles, 0, range.size() * job.particle_bytes());
  for (std::uint64_t i = 0; i < range.size(); ++i, particles += job.particle_bytes()) {
    const Result<job::ParticleHeader> header =
        seed_particle(job, range.first + i, rows.empty() ? nullptr : &rows[i], stage.edges, runner, one);
    TW_TRY(header);
    runner.clear_padding(one, 0);
    std::memcpy(particles, &*header, sizeof *header);
    copy_small({one.state(0), one.state_size()}, particles + sizeof *header);
  }
  return {};
}

}  // namespace tidewright::physics

#include "physics/seed_sample.hpp"

#include <set>

#include "job/continuation.hpp"
#include "physics/probe.hpp"
#include "physics/stepper.hpp"

namespace tidewright::physics {
namespace {

constexpr std::uint64_t sample_size = 512;
// The sample's bounding box is divided into these parts, and counts as filled if half of them are hit.
constexpr field::Index parts{8, 8, 2};

struct NoBricks final : field::BrickProvider {
  Result<field::BrickValues> get(field::BrickKey) override { return failure("the sample reads no wind"); }
};

Result<Bytes> seed_sample(const job::Submission& submission, double seconds_max) {
  auto job = std::make_shared<job::Job>(submission.job);
  job->plan.bricks = probe_bricks;
  job->physics.step_seconds_max = std::min(job->physics.step_seconds_max, seconds_max / 4);
  const auto program = Program::load(job);
  TW_TRY(program);
  const std::unique_ptr<Stepper> stepper = (*program)->stepper();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(seconds_max);
  NoBricks bricks;
  Bytes particles;
  for (std::uint64_t i = 0; i < sample_size; ++i) {
    // Scattered, since seeds often follow a pattern in their ids.
    const Trajectory id =
        job::nearest_at_hand(submission, (i * 0x9e3779b97f4a7c15 >> 32) * job->seeding.count >> 32);
    TW_TRY(stepper->seed({id, id + 1}, submission.rows_of({id, id + 1}), bricks, particles));
    if (std::chrono::steady_clock::now() > deadline) return failure("seeding is slow");
  }
  return particles;
}

}  // namespace

std::optional<field::Index> find_filled_cells(const job::Submission& submission, double seconds_max) {
  const job::Job& job = submission.job;
  if (job.field.flow != field::Flow::files || job.field.mesh || job.seeding.count < sample_size)
    return std::nullopt;
  const Result<Bytes> particles = seed_sample(submission, seconds_max);
  if (!particles) return std::nullopt;

  const field::Bricks bricks(job.field, probe_bricks);
  std::vector<field::Index> cells;
  for (ByteView rest = *particles; !rest.empty(); rest = rest.subspan(job.particle_bytes()))
    cells.push_back(bricks.box(bricks.containing(load<job::ParticleHeader>(rest.data()).position)).first);

  field::Index extent{};
  std::size_t part_count = 1;
  for (int axis = 0; axis < 3; ++axis) {
    const auto [low, high] =
        std::ranges::minmax(cells, {}, [&](const field::Index& cell) { return cell[axis]; });
    const std::int32_t side = probe_bricks.cells[axis];
    extent[axis] = high[axis] - low[axis] + side;
    const std::int32_t count = std::clamp(extent[axis] / side, 1, parts[axis]);
    for (field::Index& cell : cells) cell[axis] = (cell[axis] - low[axis]) * count / extent[axis];
    part_count *= count;
  }
  return 2 * std::set(cells.begin(), cells.end()).size() >= part_count ? extent : field::Index{};
}

}  // namespace tidewright::physics

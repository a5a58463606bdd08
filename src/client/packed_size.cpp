#include "client/packed_size.hpp"

#include "job/continuation.hpp"
#include "physics/result_size.hpp"
#include "store/chunk.hpp"

namespace tidewright::client {
namespace {

constexpr std::uint64_t slices_min = 4, slices_max = 32, trajectories_wanted = 512;
constexpr double shrinking_max = 147;         // as in unpacked_bytes_max()
constexpr double telling_bytes = 32.0 * MiB;  // less than sample_tracks() keeps

std::vector<job::TrajectoryRange> draw_slices(const job::Submission& submission) {
  const job::Job& job = submission.job;
  const std::uint64_t size = store::SliceFormat::of(job).trajectories;
  const std::uint64_t count = std::clamp(trajectories_wanted / size, slices_min, slices_max);
  std::vector<job::TrajectoryRange> slices;
  for (std::uint64_t nth = 0; nth < count; ++nth) {
    const Trajectory within =
        job::nearest_at_hand(submission, job.trajectories() * (2 * nth + 1) / (2 * count));
    const job::TrajectoryRange shard = job.trajectories_of(job.shard_of(within));
    const Trajectory first = within - (within - shard.first) % size;
    if (std::ranges::count(slices, first, &job::TrajectoryRange::first) == 0)
      slices.push_back({first, std::min(first + size, shard.end)});
  }
  return slices;
}

// Each row is written as if its particle had ended, and so holds nothing but its records.
std::size_t packed_bytes(const job::Job& job, job::TrajectoryRange slice,
                         const std::map<Trajectory, job::Track>& tracks) {
  struct Row {
    Trajectory trajectory;
    std::span<const Step> steps;
    ByteView values;
  };
  std::map<std::uint32_t, std::vector<Row>> by_leg;
  const std::size_t size = job.record_bytes();
  for (auto each = tracks.lower_bound(slice.first); each != tracks.lower_bound(slice.end); ++each) {
    const job::Track& track = each->second;
    for (std::size_t at = 0, end = 0; at < track.steps.size(); at = end) {
      const std::uint32_t leg = job.leg_of(track.steps[at] - (at > 0 ? 1 : 0));
      end = std::ranges::upper_bound(track.steps, job.leg_end(leg)) - track.steps.begin();
      by_leg[leg].push_back({each->first, std::span(track.steps).subspan(at, end - at),
                             ByteView(track.values).subspan(at * size, (end - at) * size)});
    }
  }
  std::size_t bytes = 0;
  for (const auto& [leg, rows] : by_leg) {
    Bytes particles;
    for (const Row& row : rows) {
      append(particles,
             bytes_of(job::ParticleHeader{
                 .trajectory = row.trajectory, .step = row.steps.back(), .ending = job::Ending::stopped}));
      particles.resize(particles.size() + job.physics.state_bytes);
    }
    const std::uint32_t shard = job.shard_of(slice.first);
    store::ChunkBuilder builder(job, {0, shard, leg}, particles);
    for (const Row& row : rows) builder.add(row.trajectory, row.steps, row.values);
    const std::vector<std::uint32_t> offsets = store::slice_offsets(*std::move(builder).seal({}));
    const std::size_t number =
        (slice.first - job.trajectories_of(shard).first) / store::SliceFormat::of(job).trajectories;
    bytes += offsets[number + 1] - offsets[number];
  }
  return bytes;
}

}  // namespace

// Records that a small sample did not get to may shrink as far as any can.
double Packing::bytes_min(double unpacked_bytes) const {
  const double seen = std::min(unpacked_bytes, seen_bytes);
  return share * seen + (unpacked_bytes - seen) / shrinking_max;
}

Packing sample_packing(const job::Submission& submission, std::chrono::duration<double> time_max) {
  const std::vector<job::TrajectoryRange> slices = draw_slices(submission);
  std::vector<Trajectory> trajectories;
  for (const job::TrajectoryRange slice : slices)
    for (Trajectory id = slice.first; id < slice.end; ++id) trajectories.push_back(id);
  const auto [tracks, is_whole] = physics::sample_tracks(submission, trajectories, time_max);

  double share = 1, sampled_bytes = 0;
  for (const job::TrajectoryRange slice : slices) {
    double bytes = 0;
    for (auto each = tracks.lower_bound(slice.first); each != tracks.lower_bound(slice.end); ++each)
      bytes += static_cast<double>(each->second.values.size());
    if (bytes > 0)
      share = std::min(share, static_cast<double>(packed_bytes(submission.job, slice, tracks)) / bytes);
    sampled_bytes += bytes;
  }
  if (is_whole || sampled_bytes >= telling_bytes) return {share, std::numeric_limits<double>::infinity()};
  const double scale =
      static_cast<double>(submission.job.trajectories()) / static_cast<double>(trajectories.size());
  return {share, scale * sampled_bytes};
}

}  // namespace tidewright::client

// A job whose results are known without tracing it.
#pragma once

#include "store/chunk.hpp"

namespace tidewright::store::sample {

constexpr JobId id = 77;

// Three records in each leg, and one more at release.
inline job::Job make_job(std::uint64_t count = 1000, std::uint32_t shard_size = 400, std::uint32_t legs = 4) {
  job::Job job;
  job.field.members = 1;
  job.timeline = {.start = 0, .dt = 1, .steps = 30 * legs, .record_every = 10};
  job.seeding.count = count;
  job.physics.columns = {{"x"}, {"y"}, {"z"}};
  job.plan.shard_size = shard_size;
  job.plan.leg_steps = 30;
  return job;
}

// Another `variant` stands for physics that is not deterministic: it moves trajectory 5 from step 20 on.
inline field::Vec position(Trajectory trajectory, Step step, int variant = 0) {
  return {trajectory + 0.5, step * 0.25, trajectory == 5 && step >= 20 ? variant : 0.0};
}

inline job::Track track(const job::Job& job, Trajectory trajectory, std::uint32_t legs) {
  job::Track track{.trajectory = trajectory};
  if (legs == job.legs()) track.ending = job::Ending::reached_end;
  for (Step step = 0; legs > 0 && step <= job.leg_end(legs - 1); step += job.timeline.record_every) {
    track.steps.push_back(step);
    append(track.values, bytes_of(position(trajectory, step)));
  }
  return track;
}

// With the particles that end there too, as a ChunkBuilder wants them.
inline Checkpoint checkpoint(const job::Job& job, ChunkKey key, int variant = 0) {
  const job::TrajectoryRange range = job.trajectories_of(key.shard);
  const Step step = job.leg_end(key.leg);
  Checkpoint checkpoint{.tally = {.steps = range.size() * step}};
  for (Trajectory trajectory = range.first; trajectory < range.end; ++trajectory) {
    const job::ParticleHeader particle = {
        .position = position(trajectory, step, variant),
        .trajectory = trajectory,
        .step = step,
        .ending = step == job.timeline.steps ? job::Ending::reached_end : job::Ending::not_yet};
    append(checkpoint.particles, bytes_of(particle));
  }
  return checkpoint;
}

inline SharedBytes without_records(const job::Job& job, ChunkKey key, const Checkpoint& end) {
  return ChunkBuilder(job, key, end.particles).seal(end.tally);
}

inline SharedBytes chunk(const job::Job& job, ChunkKey key, int variant = 0) {
  const Checkpoint end = checkpoint(job, key, variant);
  ChunkBuilder builder(job, key, end.particles);
  const job::TrajectoryRange range = job.trajectories_of(key.shard);
  const Step every = job.timeline.record_every;
  for (Trajectory trajectory = range.first; trajectory < range.end; ++trajectory) {
    job::Track track;
    for (Step step = key.leg == 0 ? 0 : job.leg_begin(key.leg) + every; step <= job.leg_end(key.leg);
         step += every) {
      track.steps.push_back(step);
      append(track.values, bytes_of(position(trajectory, step, variant)));
    }
    builder.add(trajectory, track.steps, track.values);
  }
  return std::move(builder).seal(end.tally);
}

// All of a shard's legs, each naming the one before. From the leg `parts_at` on they are another run's.
inline std::vector<SharedBytes> run(const job::Job& job, std::uint32_t shard, std::uint32_t parts_at = ~0U) {
  std::vector<SharedBytes> chunks;
  Tally tally;
  for (std::uint32_t leg = 0; leg < job.legs(); ++leg) {
    const Checkpoint end = checkpoint(job, {id, shard, leg});
    ChunkBuilder builder(job, {id, shard, leg}, end.particles);
    const std::uint64_t before = outcome_of(shard, tally);
    const job::TrajectoryRange range = job.trajectories_of(shard);
    const Step every = job.timeline.record_every;
    for (Trajectory trajectory = range.first; trajectory < range.end; ++trajectory) {
      job::Track track;
      for (Step step = leg == 0 ? 0 : job.leg_begin(leg) + every; step <= job.leg_end(leg); step += every) {
        field::Vec at = position(trajectory, step);
        if (leg >= parts_at) at[2] = 1 + parts_at;
        track.steps.push_back(step);
        append(track.values, bytes_of(at));
        tally.digest.add(trajectory, step, bytes_of(at));
      }
      builder.add(trajectory, track.steps, track.values);
    }
    tally = load<ChunkHeader>(chunks.emplace_back(std::move(builder).seal(tally, before))->data()).tally;
  }
  return chunks;
}

}  // namespace tidewright::store::sample

#include "store/chunk.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "unit/store/sample.hpp"

namespace tidewright::store {
namespace {

constexpr ChunkKey key = {sample::id, 0, 1};

std::vector<job::Track> tracks_in(const Bytes& chunk) {
  const ChunkHeader header = check_chunk(chunk).value();
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  std::vector<job::Track> tracks(header.trajectories);
  for (std::uint32_t i = 0; i < header.slices; ++i) {
    const auto rest = std::span(tracks).subspan(i * header.format.trajectories);
    EXPECT_TRUE(read_slice(header.key, i, ByteView(chunk).subspan(offsets[i], offsets[i + 1] - offsets[i]),
                           header.format,
                           rest.first(std::min<std::size_t>(rest.size(), header.format.trajectories))));
  }
  return tracks;
}

TEST(Chunk, CostsLittleMoreThanItsRecordsWhenParticlesMoveInStep) {
  const job::Job job = sample::make_job(3000, 3000);
  const SharedBytes chunk = sample::chunk(job, key);
  EXPECT_LT(chunk->size(), 3000 * 3 * 24 * 1.025);
  EXPECT_EQ(read_checkpoint(*chunk)->particles, sample::checkpoint(job, key).particles);
}

TEST(Chunk, KeepsRaggedResultsExactlyAndWithinItsBound) {
  std::mt19937_64 random(1);
  const auto noise = [&](std::size_t size) {
    Bytes bytes(size);
    for (std::byte& byte : bytes) byte = std::byte(random());
    return bytes;
  };
  for (int round = 0; round < 200; ++round) {
    job::Job job = sample::make_job(1 + random() % 300, 300);
    job.physics.state_bytes = round % 10 == 0 ? 9000 : 8 * (random() % 4);
    job.physics.columns.resize(random() % 6);
    job.plan.packs_slices = round % 2 == 0;
    Checkpoint checkpoint{.tally = {{random(), random()}, random(), random()}};
    std::vector<job::Track> tracks(job.seeding.count);
    std::size_t bound = 4 * KiB;
    Bytes alive;
    for (Trajectory trajectory = 0; trajectory < tracks.size(); ++trajectory) {
      job::Track& track = tracks[trajectory];
      if (random() % 200 < std::uint64_t(round)) continue;  // it has no part in the leg
      for (Step step = 31 + random() % 40; step <= 60; step += 1 + random() % 20) {
        const Bytes values = noise(job.record_bytes());
        track.steps.push_back(step);
        append(track.values, values);
      }
      track.ending = job::Ending(random() % 5);
      const std::size_t at = checkpoint.particles.size();
      append(checkpoint.particles, bytes_of(job::ParticleHeader{.position = {1, 2, double(random())},
                                                                .trajectory = trajectory,
                                                                .step = Step(59 + random() % 2),
                                                                .ending = track.ending}));
      append(checkpoint.particles, noise(job.physics.state_bytes));
      if (track.ending == job::Ending::not_yet) append(alive, ByteView(checkpoint.particles).subspan(at));
      bound += track.steps.size() * (job.record_bytes() + 4) + job.particle_bytes() + 16;
    }
    ChunkBuilder builder(job, key, checkpoint.particles);
    for (Trajectory trajectory = 0; trajectory < tracks.size(); ++trajectory)
      builder.add(trajectory, tracks[trajectory].steps, tracks[trajectory].values);
    const SharedBytes chunk = std::move(builder).seal(checkpoint.tally);
    EXPECT_LE(chunk->size(), bound);
    EXPECT_EQ(tracks_in(*chunk), tracks);
    EXPECT_EQ(read_checkpoint(*chunk)->particles, alive);
    checkpoint.tally.bytes += chunk->size();
    EXPECT_EQ(read_checkpoint(*chunk)->tally, checkpoint.tally);
  }
}

TEST(Chunk, ReadsTheSameWhenPackedWhateverTheShapesOfItsRows) {
  std::mt19937_64 random(2);
  int packed_count = 0;
  for (int round = 0; round < 300; ++round) {
    job::Job job = sample::make_job(1 + random() % 300, 300);
    job.physics.state_bytes = random() % 3 * (random() % 20);
    job.physics.columns.resize(random() % 6);
    Bytes particles;
    std::map<Trajectory, std::size_t> records;
    for (std::uint64_t trajectory = 0, shape = random(); trajectory < job.seeding.count; ++trajectory) {
      if (random() % (1 + round) == 0) shape = random();
      if (shape % 7 == 0) continue;
      records[trajectory] = shape % 13;
      append(particles, bytes_of(job::ParticleHeader{.position = {0, 0, double(shape % 2)},
                                                     .trajectory = trajectory,
                                                     .ending = job::Ending(shape % 3 / 2)}));
      particles.resize(particles.size() + job.physics.state_bytes, std::byte(random() % 2));
    }
    ChunkBuilder builder(job, key, particles);
    job.plan.packs_slices = true;
    ChunkBuilder packer(job, key, particles);
    for (const auto& [trajectory, count] : records) {
      std::vector<Step> steps(count);
      std::iota(steps.begin(), steps.end(), 31);
      Bytes values(count * job.record_bytes());
      for (std::size_t at = 0; at + job.record_bytes() < values.size(); at += 8)
        values[at] = std::byte(random());
      builder.add(trajectory, steps, values);
      packer.add(trajectory, steps, values);
    }
    const SharedBytes chunk = std::move(builder).seal({}, round % 2);
    const SharedBytes packed = std::move(packer).seal({}, round % 2);
    ASSERT_LE(packed->size(), chunk->size());
    packed_count += packed->size() < chunk->size() ? 1 : 0;
    ASSERT_EQ(tracks_in(*packed), tracks_in(*chunk)) << round;
    ASSERT_EQ(read_checkpoint(*packed)->particles, read_checkpoint(*chunk)->particles) << round;
  }
  EXPECT_GT(packed_count, 150);
}

// Stored results are in this form. Another needs a tag of its own.
TEST(Chunk, PacksAsItAlwaysDid) {
  job::Job job = sample::make_job(3000, 3000);
  job.plan.packs_slices = true;
  const SharedBytes chunk = sample::chunk(job, key);
  EXPECT_LT(chunk->size(), 3000 * 3 * 24 / 2);
  EXPECT_EQ(check_chunk(*chunk)->fingerprint, 4215701226899309039U);
  const ChunkKey first{sample::id, 0, 0};
  EXPECT_EQ(describe_difference(*sample::chunk(job, first), *sample::chunk(job, first, 1)),
            "trajectory 5 by step 20");
}

TEST(Chunk, TrajectoriesWithNoPartInTheLegCostAlmostNothing) {
  job::Job job = sample::make_job(30'000, 30'000);
  job.physics.state_bytes = 200;
  EXPECT_LT(sample::without_records(job, key, {})->size(), 30'000 / 5);
}

TEST(Chunk, DoesNotDependOnTheHome) {
  const job::Job job = sample::make_job(1, 1);
  Checkpoint elsewhere = sample::checkpoint(job, key);
  elsewhere.particles[offsetof(job::ParticleHeader, home)] = std::byte{3};
  EXPECT_EQ(*sample::without_records(job, key, elsewhere),
            *sample::without_records(job, key, sample::checkpoint(job, key)));
}

TEST(Chunk, AnyFlippedBitOrMissingByteIsFound) {
  Bytes chunk = *sample::chunk(sample::make_job(100, 100), key);
  ASSERT_EQ(check_chunk(chunk)->slices, 2);
  for (std::size_t at = 0; at < chunk.size(); ++at) {
    const auto bit = std::byte(1 << at % 8);
    chunk[at] ^= bit;
    ASSERT_FALSE(check_chunk(chunk)) << at;
    chunk[at] ^= bit;
    ASSERT_FALSE(check_chunk(ByteView(chunk).first(at))) << at;
  }
}

TEST(Chunk, StatesLieOutsideTheSlicesAndAreCheckedToo) {
  job::Job job = sample::make_job(10, 10);
  job.physics.state_bytes = 200;
  Checkpoint checkpoint;
  for (Trajectory trajectory = 0; trajectory < 10; ++trajectory) {
    append(checkpoint.particles, bytes_of(job::ParticleHeader{.trajectory = trajectory, .step = 60}));
    append(checkpoint.particles, Bytes(200));
  }
  const Bytes chunk = *sample::without_records(job, key, checkpoint);
  ASSERT_EQ(chunk.size() - slice_offsets(chunk).back(), 10 * 200);
  for (std::size_t at = slice_offsets(chunk).back(); at < chunk.size(); ++at) {
    Bytes damaged = chunk;
    damaged[at] ^= std::byte(1 << at % 8);
    ASSERT_FALSE(check_chunk(damaged)) << at;
  }
  checkpoint.particles[4 * job.particle_bytes() - 1] = std::byte{1};
  // Some bytes of a State may mean nothing, so these are the same results.
  const SharedBytes other = sample::without_records(job, key, checkpoint);
  EXPECT_NE(*other, chunk);
  EXPECT_EQ(check_chunk(*other)->fingerprint, check_chunk(chunk)->fingerprint);
}

TEST(Chunk, ASliceIsGoodOnlyInItsOwnPlace) {
  const SharedBytes chunk = sample::chunk(sample::make_job(), key);
  const std::vector<std::uint32_t> offsets = slice_offsets(*chunk);
  const ByteView slice = ByteView(*chunk).subspan(offsets[1], offsets[2] - offsets[1]);
  EXPECT_TRUE(check_slice(key, 1, slice));
  EXPECT_FALSE(check_slice(key, 2, slice));
  EXPECT_FALSE(check_slice({key.job, key.shard, key.leg + 1}, 1, slice));
  EXPECT_FALSE(check_slice({key.job + 1, key.shard, key.leg}, 1, slice));
}

TEST(Chunk, ASliceIsRefusedUnderAnotherFormat) {
  const job::Job job = sample::make_job(10, 10);
  const SharedBytes chunk = sample::chunk(job, key);
  const ByteView slice = ByteView(*chunk).subspan(slice_offsets(*chunk)[0]);
  std::vector<job::Track> tracks(10);
  for (const std::uint32_t record_bytes : {0u, 8u, 32u, ~0u}) {
    EXPECT_FALSE(read_slice(key, 0, slice, {.trajectories = 10, .record_bytes = record_bytes}, tracks));
  }
}

TEST(Chunk, SaysWhereTwoVersionsPart) {
  const job::Job job = sample::make_job();
  const ChunkKey first = {sample::id, 0, 0};
  EXPECT_EQ(describe_difference(*sample::chunk(job, first), *sample::chunk(job, first, 1)),
            "trajectory 5 by step 20");
}

}  // namespace
}  // namespace tidewright::store

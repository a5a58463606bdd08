#include "traversal/bundler.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "exchange/post.hpp"

namespace tidewright::traversal {
namespace {

using job::ParticleHeader;
using Record = std::tuple<NodeId, Trajectory, Step, std::uint8_t, Bytes>;

job::Job job_with(std::size_t columns) {
  job::Job job;
  job.field.members = 3;
  job.seeding.count = 5000;
  job.plan.shard_size = 1300;
  job.physics.columns.assign(columns, {"x", job::Column::Type::f32});
  return job;
}

std::multiset<Record> unbundled(const job::Job& job, const Bins& bins) {
  std::multiset<Record> records;
  for (const Bins::Bin& bin : bins) {
    EXPECT_LT(bin.contents().size(), exchange::letter_bytes_max);
    for (ByteView rest = bin.contents(); !rest.empty();) {
      const auto head = load<ledger::BundleHead>(rest.data());
      rest = rest.subspan(sizeof head);
      for (int i = 0; i < head.count; ++i) {
        const auto index = load<ledger::BundleIndex>(rest.data());
        const ByteView values = rest.subspan(sizeof index, job.record_bytes());
        rest = rest.subspan(sizeof index + values.size());
        EXPECT_LT(index, job.trajectories_of(head.shard).size());
        records.emplace(bin.key, job.trajectories_of(head.shard).first + index, Step{head.step}, head.flags,
                        Bytes(values.begin(), values.end()));
      }
    }
  }
  return records;
}

TEST(Bundler, EveryRecordReachesItsHomeOnceWithItsStepAndLeg) {
  std::mt19937 random(1);
  for (const std::size_t columns : {1, 5, 5000, 65'000}) {
    const job::Job job = job_with(columns);
    Bundler bundler(job);
    for (const std::uint32_t variety : {1, 2, 3000}) {
      const std::uint32_t member = variety % job.field.members;
      bundler.begin(member);
      std::multiset<Record> added;
      for (std::size_t left = std::min<std::size_t>(30'000, MiB / columns); left > 0; --left) {
        const ParticleHeader particle{
            .trajectory = member * job.seeding.count + random() % job.seeding.count,
            .step = static_cast<Step>(random() % variety),
            .home = static_cast<NodeId>(random() % variety % 3),
            .flags = random() % variety % 2 == 1 ? ParticleHeader::odd_leg : std::uint8_t{0}};
        Bytes values(job.record_bytes());
        for (std::byte& byte : values) byte = static_cast<std::byte>(random());
        bundler.add(particle, values);
        added.emplace(particle.home, particle.trajectory, particle.step, particle.flags, values);
      }
      bundler.flush();
      EXPECT_TRUE(unbundled(job, bundler.bins()) == added) << columns << ' ' << variety;
    }
  }
}

TEST(Bundler, RecordsOfOneShardAndStepShareAHead) {
  const job::Job job = job_with(1);
  Bundler bundler(job);
  bundler.begin(0);
  for (Trajectory id = 0; id < 100; ++id) bundler.add({.trajectory = id % 2 * 2000 + id}, bytes_of(1.F));
  bundler.flush();
  EXPECT_EQ(bundler.bins().begin()->contents().size(), 2 * sizeof(ledger::BundleHead) + 100 * 8);
}

}  // namespace
}  // namespace tidewright::traversal

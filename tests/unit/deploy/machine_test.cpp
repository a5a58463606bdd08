#include "deploy/machine.hpp"

#include <fstream>

#include "unit/platform/support.hpp"

namespace tidewright::deploy {
namespace {

CgroupLimits limits_with(const std::map<std::string, std::string>& files) {
  const platform::TemporaryFolder root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.path / name).parent_path());
    std::ofstream(root.path / name) << text << '\n';
  }
  return CgroupLimits::read(root.path);
}

TEST(CgroupLimits, AreTheTightestOfAGroupAndItsAncestors) {
  const CgroupLimits limits = limits_with({{"proc/self/cgroup", "0::/job/step"},
                                           {"sys/fs/cgroup/other/memory.max", "1"},
                                           {"sys/fs/cgroup/job/memory.max", "4000"},
                                           {"sys/fs/cgroup/job/cpu.max", "max 100000"},
                                           {"sys/fs/cgroup/job/step/memory.max", "max"},
                                           {"sys/fs/cgroup/job/step/cpu.max", "250000 100000"}});
  EXPECT_EQ(limits.memory_bytes, 4000U);
  EXPECT_EQ(limits.cores, 3U);
}

TEST(CgroupLimits, OfVersionOneAreFoundInAContainer) {
  const CgroupLimits limits =
      limits_with({{"proc/self/cgroup", "4:memory:/docker/a\n2:cpu,cpuacct:/docker/a"},
                   {"sys/fs/cgroup/memory/memory.limit_in_bytes", "5000"},
                   {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                   {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, 5000U);
  EXPECT_EQ(limits.cores, 1U);
}

TEST(CgroupLimits, MayBeNone) {
  const CgroupLimits limits = limits_with({{"proc/self/cgroup", "1:cpu:/"},
                                           {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1"},
                                           {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.cores, UINT64_MAX);
  EXPECT_EQ(limits_with({}).memory_bytes, UINT64_MAX);
}

std::uint64_t with_overhead(NodeMemory memory, unsigned threads) {
  return memory.field_bytes * 19 / 16 + memory.particle_bytes +
         std::min(memory.particle_bytes / 8, 256 * MiB) + 96 * MiB + 32 * MiB * threads;
}

TEST(DefaultMemory, FitsTheMachineWheneverTheLeastWould) {
  for (const std::uint64_t bytes : {512 * MiB, GiB, 3 * GiB, 16 * GiB, 128 * GiB, 2048 * GiB})
    for (const unsigned nodes : {1, 2, 8, 100, 1000})
      for (const unsigned threads : {1, 2, 8, 128}) {
        const std::uint64_t least = with_overhead({32 * MiB, 32 * MiB}, threads);
        EXPECT_LE(with_overhead(default_memory({bytes, 8 * GiB}, nodes, threads), threads),
                  std::max(bytes / nodes, least))
            << bytes << " " << nodes << " " << threads;
      }
}

TEST(DefaultMemory, GrowsToHalfOfWhatGoesWithTheNodesCores) {
  const Machine machine{32 * GiB, 4 * GiB};
  const NodeMemory whole = default_memory(machine, 1, 8);
  EXPECT_EQ(whole.field_bytes, 8 * GiB);
  EXPECT_EQ(whole.particle_bytes, 4 * GiB);
  EXPECT_LE(with_overhead(default_memory(machine, 1, 1), 1), 2 * GiB);
  EXPECT_EQ(default_memory({32 * GiB, 4 * GiB, 4 * GiB}, 1, 8).field_bytes, 256 * MiB);
}

}  // namespace
}  // namespace tidewright::deploy

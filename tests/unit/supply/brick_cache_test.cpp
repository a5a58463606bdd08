#include "supply/brick_cache.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>

#include "base/bytes.hpp"

namespace tidewright::supply {
namespace {

struct FourBricks : testing::Test {
  void open(bool backward) { cache.open(1, 1024, backward); }
  std::shared_ptr<Slot> claim(std::uint32_t snapshot) { return cache.claim(1, {0, snapshot, 0}); }
  bool holds(std::uint32_t snapshot) { return cache.find(1, {0, snapshot, 0}) != nullptr; }

  BrickCache cache{4096};
};

TEST_F(FourBricks, WhatIsBehindTheFrontierGoesBeforeWhatIsLeastUsed) {
  open(true);
  for (const std::uint32_t snapshot : {5, 6, 7, 8}) claim(snapshot);
  cache.set_oldest(1, 0, 7);
  claim(4);
  EXPECT_FALSE(holds(8));
  claim(3);
  EXPECT_FALSE(holds(5));
  EXPECT_TRUE(holds(6) && holds(7));
}

TEST_F(FourBricks, RoomFarBehindTheFrontierIsUsedAgainUntilTracingIsSeenToGoBack) {
  open(false);
  const auto trace = [&] {
    for (const std::uint32_t snapshot : {0, 1, 2, 3}) {
      cache.set_oldest(1, 0, snapshot);
      claim(snapshot);
    }
  };
  trace();
  EXPECT_FALSE(holds(0) || holds(1));
  EXPECT_TRUE(holds(2));
  trace();
  EXPECT_TRUE(holds(0) && holds(1) && holds(2) && holds(3));
}

TEST_F(FourBricks, AnEarlyBrickThatAPhysicsKeepsReadingStays) {
  open(false);
  for (std::uint32_t snapshot = 5; snapshot < 12; ++snapshot) {
    cache.set_oldest(1, 0, snapshot);
    claim(0);
    claim(snapshot);
    EXPECT_TRUE(holds(0));
  }
}

TEST_F(FourBricks, BricksInUseKeepTheirRoomEvenIfTheCacheMustOverflow) {
  open(false);
  std::vector<std::shared_ptr<Slot>> held;
  for (std::uint32_t snapshot = 0; snapshot < 6; ++snapshot) {
    held.push_back(claim(snapshot));
    std::fill_n(held.back()->room(), 256, static_cast<float>(snapshot));
  }
  for (std::uint32_t snapshot = 0; snapshot < 6; ++snapshot) EXPECT_EQ(held[snapshot]->room()[255], snapshot);
  held.clear();
  claim(6);
  EXPECT_EQ(std::ranges::count_if(std::array{0, 1, 2, 3, 4, 5, 6}, [&](int at) { return holds(at); }), 4);
}

TEST_F(FourBricks, AMemberThatIsNoLongerNeededGoesFirst) {
  open(false);
  claim(0);
  for (const std::uint32_t snapshot : {5, 6, 7}) cache.claim(1, {1, snapshot, 0});
  cache.set_oldest(1, 1, std::nullopt);
  claim(1);
  EXPECT_TRUE(holds(0));
}

TEST(BrickCache, ALargeOneDropsWhatIsPassedUntilMissesHavePaidForItsRoom) {
  constexpr std::uint32_t bricks = 10;
  BrickCache cache(4 * GiB);
  cache.open(1, 8 * MiB, false);
  std::vector<std::uint32_t> missed_at;
  for (std::uint32_t snapshot = 0; snapshot < 20; ++snapshot) {
    for (std::uint32_t brick = 0; brick < 2 * bricks; ++brick)
      cache.claim(1, {0, snapshot + brick / bricks, brick % bricks});
    cache.set_oldest(1, 0, snapshot + 1);
    if (cache.find(1, {0, snapshot, 0})) continue;
    missed_at.push_back(snapshot);
    cache.set_oldest(1, 0, snapshot);  // stragglers come
    for (std::uint32_t brick = 0; brick < bricks / 2; ++brick) cache.claim(1, {0, snapshot, brick});
  }
  EXPECT_EQ(missed_at, (std::vector<std::uint32_t>{0, 1, 2, 3}));
}

TEST(BrickCache, JobsShareNoMemoryAndTogetherKeepToTheCapacity) {
  constexpr std::size_t capacity = 64 * MiB;
  for (const std::size_t brick_bytes : {40 * KiB + 64, 700 * KiB, 3 * MiB}) {
    BrickCache cache(capacity);
    std::map<std::shared_ptr<const SharedMemory>, JobId> owners;
    std::vector<std::pair<std::shared_ptr<Slot>, JobId>> held;
    for (JobId job = 1; job <= 4; ++job) {
      cache.open(job, brick_bytes, false);
      for (std::uint32_t brick = 0; brick < capacity / brick_bytes; ++brick) {
        const auto slot = cache.claim(job, {0, 0, brick});
        const std::span values(slot->room(), brick_bytes / sizeof(float));
        std::ranges::fill(values, job);
        ASSERT_EQ(owners.try_emplace(SharedMemory::holding(std::as_bytes(values)), job).first->second, job);
        if (brick % 8 == 7) held.emplace_back(slot, job);  // so what is evicted is scattered
      }
      std::size_t resident = 0;
      for (const auto& [memory, owner] : owners) {
        struct stat status {};
        ASSERT_EQ(fstat(memory->file(), &status), 0);
        resident += status.st_blocks * 512;
      }
      EXPECT_LE(resident, capacity + capacity / 8 + job * SharedMemory::huge_page_bytes) << brick_bytes;
    }
    for (const auto& [slot, job] : held) {
      const std::span values(slot->room(), brick_bytes / sizeof(float));
      ASSERT_EQ(std::ranges::count(values, job), std::ssize(values));
    }
  }
}

// As under `ulimit -v`, with room for the cache once but not twice.
[[noreturn]] void fill_cache_under_a_limit() {
  constexpr std::size_t capacity = 256 * MiB, brick_bytes = MiB;
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  limit.rlim_cur = pages * getpagesize() + capacity + capacity / 2;
  setrlimit(RLIMIT_AS, &limit);
  BrickCache cache(capacity);
  for (JobId job = 1; job <= 2; ++job) {
    cache.open(job, brick_bytes, false);
    for (std::uint32_t brick = 0; brick < capacity / brick_bytes; ++brick)
      cache.claim(job, {0, 0, brick})->room();
  }
  std::_Exit(0);
}

TEST(BrickCache, TwoJobsFitInTheAddressSpaceThatOneNeeds) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer keeps what is freed";
#endif
  EXPECT_EXIT(fill_cache_under_a_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidewright::supply

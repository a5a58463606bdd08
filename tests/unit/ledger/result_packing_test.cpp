#include "ledger/result_packing.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright::ledger {
namespace {

struct ResultPacking : testing::Test {
  static std::unique_ptr<job::Job> job_of(std::uint64_t particles, std::uint32_t shard_size) {
    auto job = std::make_unique<job::Job>();
    job->seeding.count = particles;
    job->plan.shard_size = shard_size;
    return job;
  }

  // Each word keeps to a range of any width, which moves at each break. Ids are of one shard in `homes`.
  Bytes make_items(const job::Job& job, std::size_t item_bytes, std::size_t count, std::uint32_t homes) {
    Bytes items;
    breaks.clear();
    std::vector<std::uint32_t> bases(item_bytes / 4 + 1), masks(bases.size()), words(bases.size());
    for (std::size_t i = 0, run = 1 + random() % 100; i < count; ++i) {
      if (i == 0 || random() % run == 0) {
        breaks.push_back(items.size());
        for (std::size_t word = 0; word < bases.size(); ++word) {
          if (random() % 3 == 0) bases[word] = random() % 4 == 0 ? -(random() % 9) : random();
          masks[word] = random() % 2 == 0 ? 0 : ~0U >> random() % 32;
        }
      }
      for (std::size_t word = 0; word < bases.size(); ++word)
        words[word] = bases[word] + (random() & masks[word]);
      const std::uint64_t id = random() % job.seeding.count, shard = id / job.plan.shard_size;
      words[0] = random() % 2000 == 0 ? random() : id - shard % homes * job.plan.shard_size;
      append(items, std::as_bytes(std::span(words)).first(item_bytes));
    }
    return items;
  }

  std::mt19937 random{1};
  std::vector<std::size_t> breaks;
};

TEST_F(ResultPacking, LosesNothingOfAnyItemsAndTakesNoDamagedFormBeyondItsBytes) {
  int packed_count = 0;
  for (const auto& [particles, shard_size] :
       std::initializer_list<std::pair<std::uint64_t, std::uint32_t>>{{1, 1},
                                                                      {1000, 1000},
                                                                      {100'000, 1},
                                                                      {50'000'000, 16'001},
                                                                      {0xffffffff, 0x7fffffff},
                                                                      {0xffffffff, 9000}}) {
    const auto job = job_of(particles, shard_size);
    ResultPacker packer(*job);
    for (int round = 0; round < 600; ++round) {
      const std::size_t item_bytes = 4 + random() % (round % 10 == 0 ? 3000 : 50);
      const Bytes items =
          make_items(*job, item_bytes, random() % (6000 / item_bytes + 8), 1 + random() % 2000);
      const auto view = packer.pack(items, item_bytes, round % 2 == 0 ? breaks : std::vector<std::size_t>());
      if (!view) continue;
      ++packed_count;
      Bytes packed(view->begin(), view->end()), unpacked(items.size());
      ASSERT_LT(packed.size(), items.size());
      ASSERT_LE(items.size(), packing_ratio_max * packed.size());
      ASSERT_TRUE(unpack_results(*job, packed, unpacked, item_bytes));
      ASSERT_EQ(unpacked, items);
      EXPECT_FALSE(unpack_results(*job, packed, std::span(unpacked).subspan(1), item_bytes));
      // The sanitizer judges these.
      packed[random() % packed.size()] = static_cast<std::byte>(random());
      unpack_results(*job, packed, unpacked, item_bytes);
      unpack_results(*job, Bytes(packed.data(), &packed[random() % packed.size()]), unpacked, item_bytes);
    }
  }
  EXPECT_GT(packed_count, 2000);
}

TEST_F(ResultPacking, ItemsThatAreAllAlikeClaimNoMoreThanAReceiverBelieves) {
  const auto job = job_of(10, 10);
  const Bytes items(60'000);
  ResultPacker packer(*job);
  const ByteView packed = packer.pack(items, 200).value();
  EXPECT_GE(packing_ratio_max * packed.size(), items.size());
  Bytes unpacked(items.size(), std::byte{1});
  EXPECT_TRUE(unpack_results(*job, packed, unpacked, 200));
  EXPECT_EQ(unpacked, items);
}

// 19 bits for the id, 60 for the place in a brick, and a few for the blocks and the list.
TEST_F(ResultPacking, ARecordOfTheMainJobTakesUnderElevenBytesOnItsWayToOneOfAHundredHomes) {
  const auto job = job_of(50'000'000, 16'000);
  const auto within = [&](float low, float size) {
    return std::uniform_real_distribution(low, low + size)(random);
  };
  Bytes items;
  for (int task = 0; task < 14; ++task) {
    breaks.push_back(items.size());
    const float x = within(64, 170), y = within(32, 28), z = within(512, 400);
    for (int i = 0; i < 30; ++i) {
      append(items, bytes_of(ParticleId(random() % 31 * 100 * 16'000 + random() % 16'000)));
      append(items, bytes_of(std::array{within(x, 18), within(y, 2.4F), within(z, 40), 0.97F}));
    }
  }
  EXPECT_LT(ResultPacker(*job).pack(items, 20, breaks).value().size(), 11U * 14 * 30);
}

}  // namespace
}  // namespace tidewright::ledger

#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

// Node 0 has a log of some megabytes, and its index.
class IndexFilesTest : public testing::Test {
 protected:
  static constexpr std::uint32_t shards = 40, chunks = shards * 4;

  IndexFilesTest() {
    cluster.job = sample::make_job(std::uint64_t{400} * shards);
    for (std::uint32_t shard = 0; shard < shards; ++shard) {
      cluster.keep_shard(0, shard);
      if (shard % 20 == 19) cluster.world.run_for(11s);  // so it has two pages
    }
  }

  void restart(const std::function<void(Bytes&)>& change_index = [](Bytes&) {}) {
    cluster.machine(0).kill();
    sim::Drive::Files files = cluster.drive(0).files();
    for (auto& [name, file] : files) {
      if (name.ends_with(".index")) change_index(file.bytes);
      file.synced_bytes =
          file.bytes.size();  // a chunk that lost its mark would be moved to a file with no index
    }
    cluster.drive(0).replace_with(std::move(files));
    sim::Process& process = cluster.machine(0).start();
    store = &process.host<Store>(process.platform());
  }
  std::uint32_t count(bool synced) const {
    std::uint32_t legs = 0;
    for (const Holding& held : store->readable())
      legs += held.synced == synced ? held.end_leg - held.first_leg : 0;
    return legs;
  }
  // The most that could be read while none counted.
  std::uint32_t await_check() {
    std::uint32_t most = 0;
    EXPECT_TRUE(cluster.world.run_until(
        [&] {
          if (count(true) == 0) most = std::max(most, count(false));
          return store->is_checked();
        },
        60s));
    return most;
  }

  Cluster cluster{2};
  Store* store = nullptr;
};

TEST_F(IndexFilesTest, ChunksCanBeReadAtOnceButCountOnlyWhenChecked) {
  cluster.damage(0, {sample::id, 7, 2});
  restart();
  EXPECT_EQ(await_check(), chunks);
  EXPECT_EQ(count(true), chunks - 1);
  EXPECT_EQ(count(false), 0);
}

TEST_F(IndexFilesTest, ADamagedOneCostsNoChunkAndIsWrittenAgain) {
  const std::function<void(Bytes&)> harms[] = {[](Bytes& bytes) { bytes.pop_back(); },
                                               [](Bytes& bytes) { bytes.clear(); },
                                               [](Bytes& bytes) { bytes.at(100) ^= std::byte{1}; },
                                               [](Bytes& bytes) { bytes.at(3) = std::byte{0xff}; }};
  for (const auto& harm : harms) {
    restart(harm);
    EXPECT_LT(await_check(), chunks);
    EXPECT_EQ(count(true), chunks);
    cluster.world.run_for(11s);
    restart();
    EXPECT_EQ(await_check(), chunks);
  }
}

TEST_F(IndexFilesTest, NothingIsOfferedBeyondTheEndOfAnOlderLog) {
  cluster.tamper(0, [](Bytes& bytes) { bytes.resize(bytes.size() / 2); });
  restart();
  const std::uint32_t offered = await_check();
  EXPECT_NEAR(offered, chunks / 2.0, 1);
  EXPECT_EQ(count(true), offered);
}

TEST_F(IndexFilesTest, ItGoesWithItsJob) {
  const auto indexes = [&] {
    return std::ranges::count_if(cluster.drive(0).files(),
                                 [](const auto& file) { return file.first.ends_with(".index"); });
  };
  EXPECT_EQ(indexes(), 1);
  cluster[0].erase(sample::id);
  cluster.world.run_for(100ms);
  EXPECT_EQ(indexes(), 0);
}

}  // namespace
}  // namespace tidewright::store

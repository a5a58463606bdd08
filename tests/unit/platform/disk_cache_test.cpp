#include "platform/real/objects/disk_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <random>

#include "platform/real/files.hpp"
#include "unit/platform/support.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

std::byte byte_at(const Object& object, std::uint64_t offset) {
  return std::byte((offset * 2654435761U >> 13) + object.stamp + object.path[0]);
}

struct MadeUp final : Objects {
  Result<std::optional<Object>> stat(const std::string&) override { return std::nullopt; }
  Result<Globbed> glob(const std::string&) override { return {}; }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    for (std::byte& byte : to) byte = byte_at(object, offset++);
    return {};
  }
};

struct DiskCacheTest : testing::Test {
  static constexpr std::size_t piece = 100 * KiB, piece_on_disk = 104 * KiB;

  void restart(std::size_t pieces, std::uint64_t free_bytes_min = 0,
               std::chrono::milliseconds patience = std::chrono::minutes(10)) {
    cache.reset();
    cache.emplace(std::make_unique<MadeUp>(), folder.path / "cache",
                  DiskCache::Limits{pieces * piece_on_disk, free_bytes_min}, patience);
  }
  // Returns the bytes that came from the source.
  std::size_t read(const Object& object, std::uint64_t offset, std::size_t size) {
    Bytes got(size);
    const std::size_t fetched = cache->read_through_cache(object, offset, got, pass).value();
    EXPECT_TRUE(std::ranges::all_of(got, [&](std::byte byte) { return byte == byte_at(object, offset++); }));
    return fetched;
  }
  // One job. Returns the pieces that came from the source.
  std::size_t scan(const Object& object, std::size_t first, std::size_t end) {
    ++pass;
    std::size_t fetched = 0;
    for (std::size_t at = first; at < end; ++at) fetched += read(object, at * piece, piece);
    return fetched / piece;
  }
  std::vector<fs::path> files() const {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(folder.path))
      if (entry.is_regular_file()) paths.push_back(entry.path());
    return paths;
  }

  TemporaryFolder folder;
  std::optional<DiskCache> cache;
  std::int64_t pass = 1;
  const Object a{"a", GiB, 1}, b{"b", GiB, 1};
};

TEST_F(DiskCacheTest, WritesThroughNoLink) {
  restart(4);
  scan(a, 0, 1);
  const fs::path range = files().at(0), victim = folder.path / "victim";
  cache->distrust(a);
  std::ofstream(victim) << "mine";
  fs::create_symlink(victim, range);
  EXPECT_EQ(scan(a, 0, 1), 1U);
  EXPECT_EQ(fs::file_size(victim), 4U);
}

TEST_F(DiskCacheTest, UsesNothingThatIsAnotherUsers) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file to another user";
  for (const int depth : {0, 1, 2}) {
    fs::remove_all(folder.path / "cache");
    restart(4);
    scan(a, 0, 1);
    EXPECT_EQ(scan(a, 0, 1), 0U);
    fs::path planted = files().at(0);
    for (int i = 0; i < depth; ++i) planted = planted.parent_path();
    ASSERT_EQ(::chown(planted.c_str(), 61001, 61001), 0);
    EXPECT_EQ(scan(a, 0, 1), 1U);
    EXPECT_EQ(files().size(), depth == 0 ? 1U : 0U);
  }
}

TEST_F(DiskCacheTest, KeepsNothingThatIsPinnedByItsSizeAlone) {
  restart(10);
  for (int job = 0; job < 2; ++job) EXPECT_EQ(scan({"http://host/a", GiB, 0}, 0, 3), 3U);
}

TEST_F(DiskCacheTest, FetchesOnlyWhatItLacksAlsoAfterARestart) {
  restart(1000);
  EXPECT_EQ(read(a, 1000, 200'000), 200'000U);
  EXPECT_EQ(read(a, 300'000, 9 * MiB), 9 * MiB);
  EXPECT_EQ(read(a, 70'000, 5), 0U);
  restart(1000);
  EXPECT_EQ(read(a, 0, 400'000), 100'000U);
  EXPECT_EQ(read(a, 0, 9 * MiB), 0U);
}

TEST_F(DiskCacheTest, ServesNothingThatAnotherVersionKept) {
  const auto keep_as = [&](const std::string& prefix, const Object& object) {
    cache.reset();
    const std::string name =
        fmt::format("{}{} {} {} {}", prefix, object.bytes, object.stamp, object.edition, object.path);
    const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
    Bytes range(piece);
    ASSERT_TRUE(MadeUp().read(object, 0, range));
    Loan loan;
    CachedRanges(folder.path / "cache", {GiB}).keep({{hash.low64, hash.high64}, 0}, range, pass, loan);
    restart(10);
  };
  keep_as("", a);  // as 0.11.0 named it
  keep_as("0.0.1 ", a);
  ASSERT_EQ(files().size(), 2U);
  EXPECT_EQ(scan(a, 0, 1), 1U);
  keep_as(TIDEWRIGHT_VERSION " ", b);
  EXPECT_EQ(scan(b, 0, 1), 0U);
}

TEST_F(DiskCacheTest, NeverServesAChangedSource) {
  restart(10);
  scan(a, 0, 2);
  EXPECT_EQ(scan({"a", GiB, 2}, 0, 2), 2U);
  EXPECT_EQ(scan({"a", GiB + 1, 1}, 0, 2), 2U);
}

TEST_F(DiskCacheTest, WhatIsDamagedOrLostIsReadAgain) {
  restart(10);
  scan(a, 0, 6);
  const auto paths = files();
  std::fstream(paths[0]).seekp(70'000) << "rot";
  fs::resize_file(paths[1], 5000);
  fs::remove(paths[2]);
  fs::copy_file(paths[4], paths[3], fs::copy_options::overwrite_existing);
  EXPECT_EQ(scan(a, 0, 6), 4U);
  EXPECT_EQ(scan(a, 0, 6), 0U);
  fs::remove_all(folder.path / "cache");
  EXPECT_EQ(scan(a, 0, 6), 6U);
  EXPECT_EQ(scan(a, 0, 6), 0U);
}

TEST_F(DiskCacheTest, SurvivesAScanThatIsLargerThanItself) {
  restart(20);
  scan(a, 2, 26);
  EXPECT_EQ(scan(a, 2, 26), 4U);
  restart(20);
  EXPECT_EQ(scan(a, 0, 26), 8U);
  EXPECT_EQ(files().size(), 20U);
}

TEST_F(DiskCacheTest, NewWindsReplaceOldOnesAtOnce) {
  restart(20);
  scan(a, 0, 20);
  scan(b, 0, 15);
  EXPECT_EQ(scan(b, 0, 15), 0U);
}

TEST_F(DiskCacheTest, GivesWayWhenTheDiskIsShortEvenIfNobodyReads) {
  restart(10);
  scan(a, 0, 6);
  restart(10, std::uint64_t{1} << 60);
  EventLoop loop;
  EXPECT_TRUE(run_until(loop, [&] { return files().empty(); }));
  EXPECT_EQ(scan(a, 0, 6), 6U);
  EXPECT_TRUE(files().empty());
}

TEST_F(DiskCacheTest, ForgetsAnObjectThatMadeNoSense) {
  restart(10);
  scan(a, 0, 3);
  scan(b, 0, 3);
  cache->distrust(a);
  EXPECT_EQ(scan(a, 0, 3), 3U);
  EXPECT_EQ(scan(b, 0, 3), 0U);
}

TEST_F(DiskCacheTest, ADiskThatHangsIsPassedOverUntilItAnswers) {
  restart(10);
  scan(a, 0, 1);
  const fs::path hanging = files().at(0);
  scan(b, 0, 3);
  restart(10, 0, std::chrono::milliseconds(400));
  EventLoop loop;
  const auto is_served = [&] { return scan(a, 0, 1) == 0; };
  ASSERT_TRUE(run_until(loop, is_served));

  // Opening a pipe waits for its other end.
  fs::remove(hanging);
  ASSERT_EQ(::mkfifo(hanging.c_str(), 0600), 0);
  EXPECT_EQ(scan(a, 0, 1), 1U);
  EXPECT_EQ(scan(b, 0, 3), 3U);
  cache->distrust(b);

  const Descriptor other_end(::open(hanging.c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(run_until(loop, is_served));
  EXPECT_EQ(scan(b, 0, 3), 3U);
}

TEST(DiskCalls, WorkThatWasGivenUpOutlivesItsCallerAndCannotTouchItsMemory) {
  std::promise<void> thaw;
  const auto was_lent = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = was_lent->get_future();
  {
    DiskCalls calls(std::chrono::milliseconds(40));
    EXPECT_FALSE(calls.run([thawed = thaw.get_future().share(), was_lent](Loan& loan) {
      thawed.wait();
      was_lent->set_value(loan.use([] { ADD_FAILURE(); }));
    }));
    EXPECT_FALSE(calls.run([](Loan&) { ADD_FAILURE(); }));
  }
  thaw.set_value();
  EXPECT_FALSE(answer.get());
}

TEST_F(DiskCacheTest, RemovesOnlyWhatItMade) {
  std::vector<fs::path> own;
  for (const char* name : {"thesis.txt", "01/notes", "01/1-2-3-4", "deep/er/file"}) {
    fs::create_directories(own.emplace_back(folder.path / "cache" / name).parent_path());
    std::ofstream(own.back()) << "the user's";
  }
  restart(10);
  scan(a, 0, 3);
  EXPECT_EQ(files().size(), own.size() + 3);
  cache.reset();
  DiskCache::remove(folder.path / "cache");
  EXPECT_TRUE(std::ranges::is_permutation(files(), own));
}

TEST_F(DiskCacheTest, ManyThreadsGetTheRightBytes) {
  restart(8);
  for (; pass < 5; ++pass) {
    std::vector<std::jthread> threads;
    for (int seed = 0; seed < 4; ++seed)
      threads.emplace_back([&, random = std::mt19937(seed + 4 * pass)]() mutable {
        for (int i = 0; i < 50; ++i) read(a, random() % (2 * MiB), random() % piece);
      });
  }
}

}  // namespace
}  // namespace tidewright::platform

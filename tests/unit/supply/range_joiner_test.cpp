#include "supply/range_joiner.hpp"

#include <gtest/gtest.h>

#include "sim/world/world.hpp"
#include "wind_files.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

std::byte byte_at(std::uint64_t offset) { return static_cast<std::byte>(offset * 2654435761U >> 13); }

// It charges much for a request, and nothing for a byte.
struct Store : platform::Objects {
  explicit Store(sim::World& its_world) : world(its_world) {}

  Result<std::optional<platform::Object>> stat(const std::string&) override { return std::nullopt; }
  Result<platform::Globbed> glob(const std::string&) override { return {}; }
  Result<> read(const platform::Object&, std::uint64_t offset, std::span<std::byte> to) override {
    world.background_wait = wait;
    if (++requests % fails_every == 0) return unavailable("no");
    for (std::byte& each : to) each = byte_at(offset++);
    bytes += to.size();
    platform::Broker::of_this_thread()->note({false, 50ms, 1ms, to.size()});
    return {};
  }

  sim::World& world;
  platform::Duration wait = 50ms;
  std::uint64_t requests = 0, bytes = 0, fails_every = UINT64_MAX;
};

struct RangeJoinerTest : testing::Test, RangeAskers {
  RangeJoinerTest() {
    sim::Machine& machine = world.add_machine("n:0");
    machine.objects = store;
    const platform::Platform platform = machine.start().platform();
    shelf = std::make_shared<Shelf>(1, files.job(), platform);
    shelf->line.note({false, 50ms, 1ms, MiB});
    for (int n = 0; n < 4; ++n) shelf->line.note({true});
    joiner.emplace(platform, *this);
  }

  void answer(platform::Peer, Ticket ticket, std::vector<SharedView> pieces) override {
    const RangeAsk::Range range = open.extract(ticket).mapped();
    refusals += pieces.empty() ? 1 : 0;
    std::uint64_t at = range.offset, wrong = 0;
    for (const SharedView& piece : pieces)
      for (const std::byte each : piece.view()) wrong += each != byte_at(at++) ? 1 : 0;
    EXPECT_EQ(wrong, 0);
    EXPECT_EQ(at - range.offset, pieces.empty() ? 0 : range.bytes);
  }
  void reassure(platform::Peer, RangesHeld) override {}

  // All the object, in no order, and each range reaching that far into the next.
  void ask_for_all(std::size_t bytes_max, std::uint64_t overlap = 0) {
    joiner->set_bytes_max(bytes_max);
    std::vector<RangeAsk::Range> ranges;
    for (std::uint64_t at = 0; at < object.bytes; at += ranges.back().bytes)
      ranges.push_back({ranges.size(), at, std::min({1 + random() % 60'000, left_after(at)})});
    std::ranges::shuffle(ranges, random);
    for (RangeAsk::Range range : ranges) {
      range.bytes = std::min(range.bytes + overlap, left_after(range.offset));
      joiner->on_ask(0, {1, 0, object, false, {open[range.ticket] = range}}, shelf);
      world.run_for(random() % 4 * 5ms);
      EXPECT_LE(joiner->bytes(), 2 * bytes_max + 4 * overlap + 256 * KiB);
    }
    EXPECT_TRUE(world.run_until([this] { return open.empty(); }, 60s));
  }
  std::uint64_t left_after(std::uint64_t at) const {
    return std::min(object.bytes - at, region_bytes - at % region_bytes);
  }

  sim::World world{1};
  std::mt19937_64 random{2};
  const std::shared_ptr<Store> store = std::make_shared<Store>(world);
  WindFiles files{1, {}};
  const platform::Object object{"http://store/w.nc", 2 * region_bytes + 12'345, 1};
  std::shared_ptr<Shelf> shelf;
  std::optional<RangeJoiner> joiner;
  std::map<Ticket, RangeAsk::Range> open;
  std::size_t refusals = 0;
};

TEST_F(RangeJoinerTest, RangesThatComeApartCostOneRequestForEachRegion) {
  ask_for_all(64 * MiB);
  EXPECT_EQ(std::tuple(store->requests, store->bytes, refusals), std::tuple(3, object.bytes, 0));
  world.run_for(40s);
  EXPECT_EQ(joiner->bytes(), 0);
}

TEST_F(RangeJoinerTest, ANodeThatSeesNoLimitReadsOnlyWhatItIsAskedFor) {
  world.run_for(2min);
  joiner->set_bytes_max(64 * MiB);
  joiner->on_ask(0, {1, 0, object, false, {open[0] = {0, 5, 7}}}, shelf);
  world.run_for(1s);
  EXPECT_EQ(std::tuple(store->bytes, refusals, open.size()), std::tuple(7, 0, 0));
}

TEST_F(RangeJoinerTest, WithLittleMemoryNothingIsReadMoreThanTwice) {
  ask_for_all(MiB);
  EXPECT_EQ(refusals, 0);
  EXPECT_LE(store->bytes, 2 * object.bytes);
}

TEST_F(RangeJoinerTest, EachRangeGetsItsOwnBytesOrNoneWhateverOverlapsAndFails) {
  store->fails_every = 7;
  for (const std::size_t bytes_max : {KiB, MiB, 64 * MiB}) ask_for_all(bytes_max, 90'000);
  EXPECT_GT(refusals, 0);
}

TEST_F(RangeJoinerTest, RangesAreRefusedSoonIfTheStoreIsSilent) {
  store->wait = 1h;
  store->fails_every = 1;
  joiner->on_ask(0, {1, 0, object, false, {open[0] = {0, 5, 5}}}, shelf);
  world.run_for(5s);
  joiner->on_ask(0, {1, 0, object, false, {open[1] = {1, region_bytes, 5}}}, shelf);
  EXPECT_EQ(refusals, 2);
}

TEST(StoreLine, OnlyAJobsOwnObjectsAreRelayed) {
  field::Files files{.files = {{{"s3://lab/w"}}, {{"/lab/w"}}}};
  const auto belongs = [&](const char* path, std::uint32_t file = 0) {
    return belongs_to({path}, files, file);
  };
  EXPECT_TRUE(belongs("s3://lab/w"));
  EXPECT_FALSE(belongs("s3://lab/w/u/0") || belongs("/lab/w", 1) || belongs("s3://lab/w", 2));
  files.format = field::Format::zarr;
  EXPECT_TRUE(belongs("s3://lab/w/u/0.1"));
  EXPECT_FALSE(belongs("s3://lab/wx/u") || belongs("s3://lab/w/../x") || belongs("s3://lab/w/%2e%2e/x"));
}

}  // namespace
}  // namespace tidewright::supply

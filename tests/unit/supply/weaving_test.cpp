// Bricks that are made only when a step reads them, and the memory that their parts keep meanwhile.
#include "cluster.hpp"
#include "field/weave.hpp"
#include "supply/slab_cache.hpp"

namespace tidewright::supply {
namespace {

void expect_woven_right(const job::Job& job, std::int32_t length, InstructionSet set) {
  const field::Bricks bricks(job.field, {{length, 7, 2}, {2, 1, 1}});
  const dataset::Dataset dataset({std::shared_ptr<void>(), &job.field});
  dataset::Pages pages;
  const field::BrickKey first{0, 3, bricks.at({0, 1, 1})};
  const auto count = static_cast<std::uint32_t>(bricks.counts()[0]);
  const std::vector<field::Part> parts = field::parts_of(bricks, first, count);
  ASSERT_TRUE(field::can_weave(bricks, first.brick, parts));
  std::vector<field::SharedSlab> slabs;
  std::vector<Bytes> frames;
  std::vector<field::Strand> strands;
  for (const field::Part& part : parts) {
    const field::Slab& slab =
        *slabs.emplace_back(dataset.read(*platform::make_objects(), {&part.slab, 1}, pages).value().front());
    slab.cut(part.box, frames.emplace_back(1 + part.bytes()).data() + 1);
    const bool was_sent = strands.size() % 5 < 2;
    strands.push_back(was_sent ? field::Strand(part, ByteView(frames.back()).subspan(1))
                               : field::Strand(part, slab));
  }
  field::sort_for_weaving(job.field, strands);
  for (field::BrickKey key = first; key.brick < first.brick + count; ++key.brick) {
    std::vector<float> values(bricks.floats_max());
    field::weave(bricks, key.brick, first.brick, strands, values.data(), set);
    EXPECT_TRUE(WindFiles::is_right(bricks, key, values.data())) << length;
  }
}

TEST(Weaving, GivesEveryValueItsPlaceWithAnyInstructionsAndLengths) {
  for (const std::vector<std::size_t>& chunk : {std::vector<std::size_t>{}, {1, 2, 5, 19}}) {
    const WindFiles files(1, chunk);
    const job::SharedJob job = files.job();
    for (const InstructionSet set : {InstructionSet::plain, InstructionSet::avx2, InstructionSet::avx512})
      for (const std::int32_t length : {1, 5, 11, 14, 27, 36})
        if (set <= best_instruction_set()) expect_woven_right(*job, length, set);
  }
}

TEST(Weaving, IsLeftOutWhereTheComponentsAreCutDifferently) {
  const WindFiles files(1, {});
  job::Job job = *files.job();
  field::Files& stored = job.field.files;
  stored.layouts.push_back(stored.layouts.at(stored.members[0][1][0].layout));
  stored.layouts.back().slab[1] = 3;
  stored.members[0][1][0].layout = stored.layouts.size() - 1;
  const field::Bricks bricks(job.field, job.plan.bricks);
  EXPECT_FALSE(field::can_weave(bricks, 0, field::parts_of(bricks, {})));
}

// Their slabs are more than the cache holds.
TEST_F(SupplyTest, BricksThatNoStepReadsDoNotKeepOthersFromComing) {
  const WindFiles files(1, {});
  start(files, 2, 2, false, 2);
  std::vector<std::pair<field::BrickKey, Lease>> held;
  for (field::BrickKey key; key.snapshot < wind(0).bricks_max(); ++key.snapshot) {
    held.emplace_back(key, wind(0).hold(key, 1).value());
    ASSERT_TRUE(world_.run_until([&] { return held.back().second.ready(); }, 100ms));
  }
  for (const auto& [key, lease] : held)
    EXPECT_TRUE(WindFiles::is_right(*bricks_, key, wind(0).provider().get(key).value().get()));
}

class PassedSlabs : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::uint32_t last = WindFiles::snapshots - 1;

  // Each slab counts as 64 MiB.
  void read(std::uint32_t nth) {
    const std::uint32_t snapshot = GetParam() ? last - nth : nth;
    const Moment moment = Moment::of(job_->field, 0, snapshot);
    cursors_.note_ask({1, 0, job_->field, 0, GetParam()}, snapshot, snapshot);
    cache_.drop_passed(moment.member, lag_time_, far_time_);
    cache_.add({nth}, moment, std::make_shared<field::Slab>(field::Slab{.bytes = 64 * MiB}));
  }

  double lag_time_ = 3.5, far_time_ = 3.5;
  const WindFiles files_{1, {}};
  const job::SharedJob job_ = files_.job();
  sim::World world_{1};
  Cursors cursors_{world_.add_machine("n:0").start().platform().clock};
  SlabCache cache_{cursors_, [] { ADD_FAILURE(); }};
};

TEST_P(PassedSlabs, GiveUpTheirMemoryUntilOneIsReadAgain) {
  cache_.resize(8 * GiB);
  for (std::uint32_t nth = 0; nth <= last; ++nth) read(nth);
  for (std::uint32_t nth = 0; nth <= last; ++nth) EXPECT_EQ(cache_.contains({nth}), nth >= last - 3) << nth;
  for (std::uint32_t nth = 0; nth <= last; ++nth) read(nth);
  for (std::uint32_t nth = 0; nth <= last; ++nth) EXPECT_TRUE(cache_.contains({nth})) << nth;
}

TEST_P(PassedSlabs, AreKeptForLostParticlesOnlyWithinTheRoomThatReadingHasEarned) {
  lag_time_ = 1, far_time_ = last;
  cache_.resize(8 * GiB);
  for (std::uint32_t nth = 0; nth <= 10; ++nth) read(nth);
  for (std::uint32_t nth = 0; nth <= 10; ++nth) EXPECT_EQ(cache_.contains({nth}), nth >= 8) << nth;
  read(7);
  for (std::uint32_t nth = 11; nth <= 14; ++nth) read(nth);
  for (std::uint32_t nth = 0; nth <= 14; ++nth) EXPECT_EQ(cache_.contains({nth}), nth >= 10) << nth;
}

TEST_P(PassedSlabs, OfAMemberThatHasEndedMakeWayForTheOthers) {
  lag_time_ = far_time_ = last;
  cache_.resize(8 * GiB);
  for (std::uint32_t nth = 0; nth < 6; ++nth) read(nth);
  cursors_.note_oldest({1, 0, job_->field, 0, GetParam()}, std::nullopt);
  const std::uint64_t another_member = 1;
  cache_.drop_passed(another_member, lag_time_, far_time_);
  EXPECT_TRUE(cache_.contains({0}));
  world_.run_for(1s);
  cache_.drop_passed(another_member, lag_time_, far_time_);
  for (std::uint32_t nth = 0; nth < 6; ++nth) EXPECT_EQ(cache_.contains({nth}), nth >= 4) << nth;
}

INSTANTIATE_TEST_SUITE_P(BothWays, PassedSlabs, testing::Bool());

}  // namespace
}  // namespace tidewright::supply

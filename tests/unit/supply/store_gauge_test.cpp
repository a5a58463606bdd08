#include "supply/store_gauge.hpp"

#include <gtest/gtest.h>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

struct StoreGaugeTest : testing::Test {
  void note(int times, platform::Toll toll) {
    for (int n = 0; n < times; ++n) gauge.note(toll, now += 50ms);
  }
  bool limits() const { return gauge.limits_requests(now); }

  static constexpr platform::Toll prompt{false, 40ms, 1ms, 60'000}, queued{false, 900ms, 1ms, 60'000},
      refused{true};
  StoreGauge gauge;
  platform::Instant now;
};

TEST_F(StoreGaugeTest, AQueueIsALimitOnlyIfNoReplyGetsPastIt) {
  for (int round = 0; round < 20; ++round) note(1, prompt), note(4, queued);
  EXPECT_FALSE(limits());
  note(2, queued);
  EXPECT_TRUE(limits());
  note(1300, prompt);
  EXPECT_FALSE(limits());
}

TEST_F(StoreGaugeTest, NeitherAShortageOfBytesNorOurOwnPauseIsALimit) {
  note(1, prompt);
  note(100, {false, 300ms, 900ms, 60'000});
  for (int n = 0; n < 100; ++n) gauge.note(queued, now);
  EXPECT_FALSE(limits());
}

TEST_F(StoreGaugeTest, ManyRefusalsAreALimitAndNarrowTheWindow) {
  for (int round = 0; round < 20; ++round) note(1, refused), note(19, prompt);
  EXPECT_FALSE(limits());
  note(4, refused);
  EXPECT_TRUE(limits());
  note(500, prompt);
  EXPECT_EQ(gauge.window(), 32);
  note(100, refused);
  EXPECT_EQ(gauge.window(), 3);
}

TEST_F(StoreGaugeTest, RequestsShrinkAsStreamsSlowEachOtherDown) {
  note(100, {false, 50ms, 10ms, 1'000'000});
  EXPECT_GT(gauge.request_bytes(), 4 * MiB);
  note(100, {false, 50ms, 1s, 1'000'000});
  EXPECT_LT(gauge.request_bytes(), 128 * KiB);
}

TEST_F(StoreGaugeTest, TheFirstWindowOpensWithPromptRepliesAlone) {
  note(10, prompt);
  note(10, queued);
  note(10, refused);
  EXPECT_EQ(gauge.first_window(), 18);
}

}  // namespace
}  // namespace tidewright::supply

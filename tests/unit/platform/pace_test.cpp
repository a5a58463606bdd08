#include "platform/real/objects/pace.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "platform/real/objects/repeats.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

const std::string url = "http://server/file";

// Fills the server's room, and gives the limit after those replies.
std::size_t after_round(Pace& pace, std::optional<Pace::Duration> took, bool is_secure = false) {
  std::deque<Pace::Turn> turns;
  for (std::size_t n = pace.callers_wanted(url); n > 0; --n) {
    Pace::Turn& turn = turns.emplace_back(pace, url, is_secure);
    took ? turn.note_served(*took) : turn.note_trouble();
  }
  turns.clear();
  return pace.callers_wanted(url);
}

TEST(Pace, DoublesWhileTheServerKeepsUpAndHalvesOnceForOneTrouble) {
  Pace pace(300);
  for (const std::size_t limit : {64, 128, 256, 300}) EXPECT_EQ(after_round(pace, 60ms), limit);
  EXPECT_EQ(pace.callers_wanted("http://other/file"), 32);
  EXPECT_EQ(after_round(pace, std::nullopt), 150);
  EXPECT_EQ(after_round(pace, 60ms), 168);
  EXPECT_EQ(after_round(pace, 120ms), 168);
  EXPECT_EQ(after_round(pace, 200ms), 126);
}

TEST(Pace, MakesSecureConnectionsOnlyForManyRequests) {
  Pace pace(1024);
  for (int round = 1; round <= 16; ++round) EXPECT_EQ(after_round(pace, 60ms, true), round < 16 ? 32 : 64);
}

TEST(Repeats, OnlyAFewOfTheRequestsAreRepeatedHoweverManyWentBefore) {
  for (const auto& [requests, expected] : {std::pair(320, 8 + 321 / 20), {100'000, 8 + 32}}) {
    Repeats repeats;
    for (int n = 0; n < requests; ++n) repeats.note_request(url), repeats.note_served(url, 100ms);
    EXPECT_EQ(repeats.note_request(url), 400ms);
    int count = 0;
    while (repeats.may_repeat(url)) ++count;
    EXPECT_EQ(count, expected);
  }
}

}  // namespace
}  // namespace tidewright::platform

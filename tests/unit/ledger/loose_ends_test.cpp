#include "ledger/loose_ends.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidewright::ledger {
namespace {

TEST(LooseEnds, HoldExactlyThoseThatNoOtherHasCancelled) {
  std::mt19937 random(1);
  for (const unsigned particles : {1, 7, 300, 5000}) {
    Ends all;
    std::map<std::pair<ParticleId, Step>, int> net;
    for (unsigned nth = 0; nth < 20 * particles; ++nth) {
      const End end = all.emplace_back(random() % particles, random() % 3, random() % 2 == 0 ? 1 : -1);
      net[{end.id(), end.step()}] += end.sign();
    }
    Ends expected;
    for (const auto& [at, count] : net)
      expected.insert(expected.end(), std::abs(count), End(at.first, at.second, count));
    LooseEnds loose;
    loose.add(all);
    Ends left = loose.take();
    std::ranges::sort(left);
    EXPECT_EQ(left, expected);
    EXPECT_EQ(marks_of(left, 100), marks_of(all, 100));
    EXPECT_EQ(loose.bytes(), 0U);
  }
}

TEST(Corrections, LeaveEachStepCountedOnceWhateverWasCountedBefore) {
  constexpr Step first = 10, end = 18;
  std::mt19937 random(2);
  for (int trial = 0; trial < 2000; ++trial) {
    std::array<int, end> counted{};
    const auto count = [&](Step from, Step until, int sign) {
      for (Step step = from; step < until; ++step) counted[step] += sign;
    };
    LooseEnds loose;
    for (unsigned runs = random() % 5; runs > 0; --runs) {
      const Step from = first + random() % (end - first), until = from + 1 + random() % (end - from);
      const int sign = random() % 4 == 0 ? -1 : 1;
      count(from, until, sign);
      const std::array ends{End(0, from, -sign), End(0, until, sign)};
      loose.add(std::span(ends).first(until == end ? 1 : 2));
    }
    for (const auto [sign, until] : corrections_for(loose.take(), first))
      count(first, until.value_or(end), sign);
    ASSERT_EQ(std::ranges::count(std::span(counted).subspan(first), 1), end - first);
  }
}

TEST(Corrections, AreNoneForAParticleThatWasCountedOnce) {
  EXPECT_TRUE(corrections_for(std::array{End(3, 10, -1)}, 10).empty());
  EXPECT_EQ(corrections_for(std::array{End(3, 14, -1)}, 10), (std::vector<Correction>{{1, 14}}));
}

}  // namespace
}  // namespace tidewright::ledger

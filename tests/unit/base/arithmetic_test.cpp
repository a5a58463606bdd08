#include "base/arithmetic.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright {
namespace {

TEST(Divisor, IsExactOnBothSidesOfEveryKindOfMultiple) {
  std::mt19937 random(1);
  std::vector<std::uint32_t> divisors{1, 2, 3, 65'536, 1U << 31, ~0U};
  for (int i = 0; i < 10'000; ++i) divisors.push_back(std::max<std::uint32_t>(random() >> i % 32, 1));
  for (const std::uint32_t divisor : divisors) {
    const std::uint32_t last = ~0U / divisor * divisor;
    for (const std::uint32_t dividend : {0U, divisor - 1, divisor, last - 1, last, ~0U})
      ASSERT_EQ(Divisor(divisor).quotient(dividend), dividend / divisor) << dividend << " / " << divisor;
  }
}

}  // namespace
}  // namespace tidewright

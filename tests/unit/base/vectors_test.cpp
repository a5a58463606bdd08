#include "base/vectors.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace tidewright {
namespace {

#define TW_VECTOR_LOOPS "unit/base/vectors_test_loops.hpp"
#include "base/vectors/for_each_set.hpp"

TEST(Vectors, EachSetGivesWhatOneNumberDoes) {
  std::vector<double> values = {1, -1, 0, 8};
  while (values.size() < 64) values.push_back(20 * std::sin(static_cast<double>(values.size())));
  for (const InstructionSet set : {InstructionSet::plain, InstructionSet::avx2, InstructionSet::avx512}) {
    if (set > best_instruction_set()) continue;
    const auto all = TW_IN_VECTORS(set, apply_all(values));
    for (std::size_t i = 0; i < values.size(); ++i) {
      const double x = values[i];
      const auto y = static_cast<float>(x);
      const std::vector<double> expected = {std::sqrt(std::abs(x)),
                                            std::sqrt(std::abs(y)),
                                            std::clamp(x, -1.0, 1.0),
                                            std::fma(x, x, -x * x),
                                            std::fma(y, y, -y * y),
                                            std::floor(x),
                                            std::floor(y),
                                            std::trunc(x),
                                            std::trunc(y),
                                            y,
                                            y,
                                            x < 1 ? x : -1,
                                            x <= 1 ? 1.0 : 0,
                                            y < 0 ? -1.0 : 0,
                                            y < 0 || y > 8 ? 1.0 : 0};
      EXPECT_EQ(all[i], expected) << "lane " << i << " of set " << static_cast<int>(set);
    }
  }
}

}  // namespace
}  // namespace tidewright

#include "job/carried_rows.hpp"

#include <gtest/gtest.h>

namespace tidewright::job {
namespace {

std::vector<Seed> rows(Step first, Step end) {
  std::vector<Seed> seeds;
  for (Step row = first; row < end; ++row)
    seeds.push_back({{1.0 * row, 2, 3}, row, {row == 7 ? -1e9 : row, 5}});
  return seeds;
}

TEST(CarriedRows, AreTheSameFromTheFileAndFromMemory) {
  CarriedRows carried(2, 1000);
  for (Step first = 0; first < 100; first += 10) ASSERT_TRUE(carried.append(rows(first, first + 10)));
  for (Step first = 0; first < 100; ++first) {
    Step row = first;
    for (const Seed& seed : carried.read(first, 100 - first)) {
      const Seed wanted = rows(row, row + 1)[0];
      ASSERT_EQ(std::tie(seed.position, seed.release, seed.values),
                std::tie(wanted.position, row, wanted.values));
      ++row;
    }
    EXPECT_EQ(row, 100U);
  }
  EXPECT_EQ(carried.row_of_greatest(0), 7U);
  EXPECT_FALSE(carried.check_room(std::uint64_t{1} << 55));
}

TEST(CarriedRows, ALateFlawShowsInTheFirstRow) {
  CarriedRows carried(2, 1000);
  std::vector<Seed> late = rows(50, 51);
  late[0].values[1] = Seed::too_long;
  ASSERT_TRUE(carried.append(rows(0, 50)) && carried.append(late));
  EXPECT_TRUE(Seed::is_too_long(carried.read(0, 1)[0].values[1]));
  EXPECT_EQ(carried.read(1, 1)[0].values[0], 1);
  EXPECT_EQ(carried.row_of_greatest(1), std::nullopt);
}

}  // namespace
}  // namespace tidewright::job

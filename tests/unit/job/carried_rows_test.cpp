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

TEST(CarriedRows, AreFetchedOnceInSmallPartsAndNotForASample) {
  constexpr Step count = 100'000;
  std::uint64_t fetched = 0, most = 0;
  bool is_deleted = false;
  CarriedRows carried(
      2, count,
      [&](Step first, Step end) -> Result<std::vector<Seed>> {
        if (is_deleted) return failure("there is no such job");
        fetched += end - first;
        most = std::max<std::uint64_t>(most, end - first);
        return rows(first, end);
      },
      44'000);
  for (Step first = 0; first < count; first += 500) carried.append(rows(first, first + 500));
  for (Step row = 0; row < count; row += 1999) {
    const std::uint64_t kept = row - carried.distance_to_kept(row);
    EXPECT_LT(row - kept, 1999U);
    EXPECT_EQ(carried.read(kept, 1)[0].release, kept);
  }
  EXPECT_EQ(fetched, 0U);
  for (Step first = 0; first < count; first += 20)
    ASSERT_EQ(carried.read(first, 20).back().release, first + 19);
  EXPECT_NEAR(fetched, count - 1000, 10);
  EXPECT_EQ(most, 126U);
  is_deleted = true;
  EXPECT_THROW(carried.read(5000, 2), Error);
}

TEST(CarriedRows, AreTheSameWhetherKeptOrFetched) {
  CarriedRows carried(2, 100, rows, 1000);
  for (Step first = 0; first < 100; first += 10) carried.append(rows(first, first + 10));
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
}

TEST(CarriedRows, ALateFlawShowsInTheFirstRow) {
  CarriedRows carried(2, 51, nullptr, 1000);
  std::vector<Seed> late = rows(50, 51);
  late[0].values[1] = Seed::too_long;
  carried.append(rows(0, 50));
  carried.append(late);
  EXPECT_TRUE(Seed::is_too_long(carried.read(0, 1)[0].values[1]));
  EXPECT_EQ(carried.read(1, 1)[0].values[0], 1);
  EXPECT_EQ(carried.row_of_greatest(1), std::nullopt);
}

}  // namespace
}  // namespace tidewright::job

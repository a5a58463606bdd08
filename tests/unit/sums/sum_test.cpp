#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "sums/shared_table.hpp"

namespace tidewright::sums {
namespace {

Sum sum_of(std::span<const double> terms) {
  Sum sum;
  for (const double term : terms) sum += Sum::of(term);
  return sum;
}

TEST(Sum, KeepsATermOfAnySize) {
  for (const double size : {5e-324, 3e-310, 1e-200, 1e-20, 0.1, 1.0, 180.0, 16777216.0, 7e30, term_max}) {
    EXPECT_NEAR(Sum::of(size).value() / size, 1, size < 1e-300 ? 1e-13 : 0x1p-48) << size;
    EXPECT_EQ(Sum::of(-size).value(), -Sum::of(size).value());
  }
  EXPECT_EQ(sum_of({{1.0, 1.0, 0.0, 1.0}}), Sum::of_ones(3));
}

TEST(Sum, HasTheSameBitsInAnyOrderAndGrouping) {
  std::mt19937_64 random(7);
  for (const double decades : {0.0, 3.0, 30.0, 200.0}) {
    std::vector<double> terms(2000);
    long double exact = 0, largest = 0;
    for (double& term : terms) {
      term = std::normal_distribution()(random) *
             std::pow(10, std::uniform_real_distribution(-1., 1.)(random) * decades);
      exact += term;
      largest = std::max<long double>(largest, std::abs(term));
    }
    const Sum first = sum_of(terms);
    EXPECT_NEAR(first.value(), exact, largest * 0x1p-48 * terms.size());
    for (std::size_t cut = 1; cut < terms.size(); cut *= 2) {
      std::ranges::shuffle(terms, random);
      Sum parts = sum_of(std::span(terms).subspan(cut));
      EXPECT_EQ(parts += sum_of(std::span(terms).first(cut)), first);
    }
  }
}

TEST(Sum, HasRoomForTheMostTermsThatAJobMayHave) {
  Sum sum = Sum::of(std::nextafter(0x1p24, 0));
  for (int i = 0; i < 39; ++i) sum += sum;
  EXPECT_DOUBLE_EQ(sum.value(), 0x1p63);
}

TEST(SharedTable, GivesAnyRangeOfCellsInOrder) {
  std::mt19937_64 random(5);
  SharedTable shared;
  Table alone;
  for (int lot = 0; lot < 10; ++lot) {
    Entries entries(3000);
    for (Entry& entry : entries) entry = {random() % 50'000, Sum::of(static_cast<double>(random() % 999))};
    shared.add(entries), alone.add(entries);
  }
  const Entries wanted = alone.take_sorted();
  for (const CellRange range : {CellRange{77, 30'001}, {0, 50'000}, {130, 140}, {60'000, 70'000}})
    EXPECT_TRUE(std::ranges::equal(shared.within(range), within(wanted, range)));
}

TEST(Table, SurvivesItsBytesAndRefusesOthers) {
  Table table;
  table.add(1ULL << 50, Sum::of(-1e-30));
  table.add(7, Sum::of(term_max));
  table.add(3, Sum::of_ones(2));
  table.add(3, Sum::of(0.5));
  const Entries entries = table.take_sorted();
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[0].sum.value(), 2.5);
  EXPECT_EQ(within(entries, {3, 7}).size(), 1);
  const Bytes bytes = encode(entries);
  EXPECT_EQ(decode(bytes), entries);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode(ByteView(bytes).first(size)));
}

}  // namespace
}  // namespace tidewright::sums

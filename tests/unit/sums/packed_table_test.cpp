#include "sums/packed_table.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidewright::sums {
namespace {

TEST(PackedTable, GivesTheSameSumsWheneverItIsPacked) {
  std::mt19937_64 random(1);
  for (const Cell cells : {1, 100, 8192, 100'000}) {
    for (const unsigned packed_every : {1, 3, 1000}) {
      PackedTable table;
      std::map<Cell, Sum> plain;
      for (int lot = 0; lot < 30; ++lot) {
        Entries entries(random() % 6000);
        for (Entry& entry : entries) {
          const double size = std::ldexp(static_cast<double>(random() % 1000) - 500, random() % 200);
          entry = {random() % cells, Sum::of(size)};
          plain[entry.cell] += entry.sum;
        }
        table.add(entries);
        if (random() % packed_every == 0) table.pack();
        ASSERT_LE(table.cells(), plain.size());
      }
      Entries got, wanted;
      table.drain([&](const Entry& entry) { got.push_back(entry); });
      for (const auto& [cell, sum] : plain) wanted.push_back({cell, sum});
      EXPECT_TRUE(got == wanted) << cells << " " << packed_every;
      EXPECT_EQ(table.cells(), 0U);
    }
  }
}

}  // namespace
}  // namespace tidewright::sums

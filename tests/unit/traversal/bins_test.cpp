#include "traversal/bins.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidewright::traversal {
namespace {

TEST(Bins, KeepEachKeysItemsWholeAndInOrder) {
  std::mt19937 random(1);
  Bins bins;
  int taken = 0;
  for (const std::size_t item_bytes : {1, 7, 33, 64, 5000, 200'000, 40}) {
    bins.clear();
    std::map<std::uint64_t, Bytes> added, found;
    for (std::size_t items = std::min<std::size_t>(20'000, 4 * MiB / item_bytes); items > 0; --items) {
      const std::uint64_t key = random() % 2 == 0 ? 0 : random() % 300;
      Bytes item(item_bytes);
      for (std::byte& byte : item) byte = static_cast<std::byte>(random());
      bins.add(key, item);
      append(added[key], item);
    }
    if (item_bytes % 2 == 0) bins.detach();
    for (Bins::Bin& bin : bins) {
      EXPECT_EQ(bin.contents().size() % item_bytes, 0U);
      if (!bin.is_worth_taking() || random() % 2 == 0) {
        append(found[bin.key], bin.contents());
        continue;
      }
      Bytes buffer = bin.take();
      ++taken;
      append(found[bin.key], buffer);
      bins.recycle(std::move(buffer));
    }
    EXPECT_TRUE(found == added) << item_bytes;
  }
  EXPECT_GT(taken, 0);
}

}  // namespace
}  // namespace tidewright::traversal

#include "dataset/buffered.hpp"

#include <gtest/gtest.h>

#include "memory_store.hpp"

namespace tidewright::dataset {
namespace {

TEST(Buffered, AsksForNoMoreOfAHeadThanItsSeriesHasNeeded) {
  Bytes contents(200'000);
  for (std::size_t i = 0; i < contents.size(); ++i) contents[i] = static_cast<std::byte>(i % 251);
  MemoryStore store;
  const platform::Object file = store.put("s3://winds/a.nc", contents);
  HeadBytes series = 0;
  const auto bytes_fetched_for = [&](std::size_t header_bytes) {
    Buffered buffered(store, series);
    for (std::size_t at = 0; at < header_bytes; at += 100) {
      Bytes some(100);
      EXPECT_TRUE(buffered.read(file, at, some));
      EXPECT_TRUE(std::ranges::equal(some, ByteView(contents).subspan(at, 100)));
    }
    return store.bytes_read.exchange(0);
  };
  EXPECT_EQ(bytes_fetched_for(5000), 64 * KiB);
  EXPECT_EQ(bytes_fetched_for(4000), 5000);
  EXPECT_EQ(bytes_fetched_for(6000), 5000 + 64 * KiB);
  EXPECT_EQ(bytes_fetched_for(70'000), 6000 + 128 * KiB);
  EXPECT_EQ(bytes_fetched_for(70'000), 128 * KiB);
}

}  // namespace
}  // namespace tidewright::dataset

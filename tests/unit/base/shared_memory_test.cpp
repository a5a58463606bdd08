#include "base/shared_memory.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace tidewright {
namespace {

TEST(SharedMemory, ItsFileCanBeReadAndNeverWritten) {
  const auto memory = SharedMemory::create(3 * MiB);
  memory->populate_huge_page(0);
  memory->data()[5] = std::byte{7};
  std::byte* const theirs = map_aligned(memory->size(), PROT_READ, MAP_SHARED, memory->file());
  ASSERT_NE(theirs, nullptr);
  EXPECT_EQ(theirs[5], std::byte{7});
  EXPECT_NE(mprotect(theirs, 4096, PROT_READ | PROT_WRITE), 0);
  EXPECT_NE(madvise(theirs, 4096, MADV_REMOVE), 0);
  EXPECT_EQ(map_aligned(4096, PROT_WRITE, MAP_SHARED, memory->file()), nullptr);
  EXPECT_LT(write(memory->file(), "x", 1), 0);
  EXPECT_NE(ftruncate(memory->file(), 0), 0);
  munmap(theirs, memory->size());
}

TEST(SharedMemory, IsFoundByWhatItHoldsWhole) {
  const auto memory = SharedMemory::create(8 * KiB);
  EXPECT_EQ(SharedMemory::holding({memory->data() + 4 * KiB, 4 * KiB}), memory);
  EXPECT_EQ(SharedMemory::holding({memory->data() + 4 * KiB, 4 * KiB + 1}), nullptr);
  EXPECT_EQ(SharedMemory::holding(Bytes(8)), nullptr);
}

}  // namespace
}  // namespace tidewright

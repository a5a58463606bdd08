#include "dataset/pages.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <vector>

#include "base/bytes.hpp"

namespace tidewright::dataset {
namespace {

std::size_t resident_bytes() {
  std::size_t all = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> all >> resident;
  return resident * 4 * KiB;
}

TEST(Pages, SmallBlocksGoBackToTheSystemWithTheLastOfThem) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr std::size_t floats = 16 * KiB;
  std::vector<std::shared_ptr<float>> slabs;
  std::vector<std::string> in_between;
  ::malloc_trim(0);  // or the blocks would fill what earlier tests freed, which is resident already
  const std::size_t before = resident_bytes();
  for (Pages pages; slabs.size() < 1024; in_between.emplace_back(2 * KiB, 'x'))
    std::fill_n(slabs.emplace_back(pages.allocate(floats)).get(), floats, 1.0F);
  EXPECT_GT(resident_bytes(), before + 48 * MiB);
  slabs.clear();
  EXPECT_LT(resident_bytes(), before + 24 * MiB);
}

TEST(Pages, SparesGoBackWhenTheAllowanceFalls) {
  Pages pages;
  std::vector<std::shared_ptr<float>> slabs(64);
  for (std::shared_ptr<float>& slab : slabs) *(slab = pages.allocate(MiB / 4)) = 7;
  slabs.resize(8);
  const std::size_t before = resident_bytes();
  pages.allow(16 * MiB);
  pages.trim();
  EXPECT_NEAR(static_cast<double>(before - resident_bytes()), 48.0 * MiB, 4.0 * MiB);
  for (const std::shared_ptr<float>& slab : slabs) EXPECT_EQ(*slab, 7);
}

TEST(Pages, ASpareBlockMakesWayOnlyBeyondTheAllowance) {
  for (const std::size_t allowed : {3 * MiB, 3 * MiB - 1}) {
    Pages pages;
    pages.allow(allowed);
    *pages.allocate(MiB / 4) = 7;
    const std::shared_ptr<float> larger = pages.allocate(MiB / 2);
    EXPECT_EQ(*pages.allocate(MiB / 4), allowed == 3 * MiB ? 7 : 0);
  }
}

}  // namespace
}  // namespace tidewright::dataset

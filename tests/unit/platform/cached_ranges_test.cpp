#include "platform/real/objects/cached_ranges.hpp"

#include <sched.h>
#include <sys/mount.h>

#include <thread>

#include "unit/platform/support.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

TEST(CachedRanges, LeaveAnEighthOfTheirOwnDiskFree) {
  const TemporaryFolder data;
  const fs::path folder = data.path / "cache";
  fs::create_directory(folder);
  std::optional<std::uintmax_t> free_bytes;
  // Only this thread sees the mount, which ends with it.
  std::thread([&] {
    if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        ::mount("none", folder.c_str(), "tmpfs", 0, "size=8m,mode=700") != 0)
      return;
    CachedRanges ranges(folder, {.bytes_max = 1 * GiB});
    const Bytes part(128 * KiB);
    Loan loan;
    for (std::uint64_t number = 0; number < 60; ++number)
      ranges.keep({{UINT64_MAX, UINT64_MAX}, number * part.size()}, part, 1, loan);
    free_bytes = fs::space(folder).available;
  }).join();
  if (!free_bytes) GTEST_SKIP() << "it needs a mount namespace";
  EXPECT_GE(*free_bytes, 1 * MiB);
  EXPECT_LT(*free_bytes, 2 * MiB);
}

}  // namespace
}  // namespace tidewright::platform

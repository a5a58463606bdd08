#include "platform/real/page_cache.hpp"

#include <fcntl.h>

#include "platform/real/files.hpp"

namespace tidewright::platform {

void drop_from_cache(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  // The kernel keeps any page, even a huge one, that the range does not wholly cover.
  constexpr std::uint64_t page_bytes_max = 2 * MiB;
  const std::uint64_t before = offset % page_bytes_max;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return;
  const auto from = off_t(offset - before), length = off_t(before + size + page_bytes_max);
  // It keeps a dirty page too, such as the one that a chunk's end shares with the unsynced mark after it.
  ::sync_file_range(file.get(), from, length,
                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  ::posix_fadvise(file.get(), from, length, POSIX_FADV_DONTNEED);
}

}  // namespace tidewright::platform

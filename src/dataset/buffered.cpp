#include "dataset/buffered.hpp"

#include <algorithm>

#include "dataset/parallel.hpp"

namespace tidewright::dataset {
namespace {

void raise_to(HeadBytes& most, std::uint64_t bytes) {
  for (std::uint64_t seen = most; seen < bytes && !most.compare_exchange_weak(seen, bytes);) {
  }
}

// An edit may keep a file's size and time. A server's edition may differ with each request.
std::int64_t stamp_of(const platform::Object& object) {
  return platform::is_url(object.path) ? object.stamp : object.stamp ^ object.edition;
}

}  // namespace

Buffered::~Buffered() {
  if (series_) raise_to(*series_, needed_);
}

Result<> Buffered::read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) {
  const Version version{object.path, object.bytes, stamp_of(object)};
  {
    const std::lock_guard lock(mutex_);
    read_.insert(version);
  }
  const bool is_remote = platform::is_url(object.path);
  std::uint64_t block_bytes = is_remote ? remote_block_bytes_ : file_block_bytes_;
  if (to.size() > block_bytes || offset > object.bytes || to.size() > object.bytes - offset)
    return store_.read(object, offset, to);
  if (is_remote && offset < block_bytes) {
    raise_to(needed_, std::min(offset + to.size(), block_bytes));
    if (offset + to.size() <= head_bytes_) block_bytes = head_bytes_;
  }
  while (!to.empty()) {
    const std::uint64_t first = offset / block_bytes * block_bytes;
    const auto fetch = [&]() -> Result<SharedBytes> {
      const auto block = std::make_shared<Bytes>(std::min(block_bytes, object.bytes - first));
      TW_TRY(store_.read(object, first, *block));
      return block;
    };
    const auto block = blocks_.get({version, first + block_bytes}, fetch,
                                   [](const Bytes& made) { return made.size() + 256; });
    TW_TRY(block);
    if (offset - first >= (*block)->size()) return unavailable(object.path + " changed while it was read");
    const ByteView rest = ByteView(**block).subspan(offset - first);
    const std::size_t size = std::min(rest.size(), to.size());
    std::memcpy(to.data(), rest.data(), size);
    to = to.subspan(size);
    offset += size;
  }
  return {};
}

Result<> Buffered::check_unchanged() {
  constexpr std::size_t threads_max = 16;
  const std::lock_guard lock(mutex_);
  const std::vector all(read_.begin(), read_.end());
  if (all.empty()) return {};
  const auto check = [&](std::size_t i) -> Result<> {
    const auto& [path, bytes, stamp] = all[i];
    const auto now = store_.stat(path);
    TW_TRY(now);
    if (*now && (*now)->bytes == bytes && stamp_of(**now) == stamp) return {};
    return unavailable(path + (*now ? " has changed" : " has gone") +
                       " since it was read a moment ago; submit again once the store is final");
  };
  return try_in_parallel(all.size(), threads_max, check, platform::is_url(std::get<0>(all[0])) ? 4 : 256);
}

}  // namespace tidewright::dataset

#include "dataset/buffered.hpp"

#include <algorithm>

namespace tidewright::dataset {

Result<> Buffered::read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) {
  constexpr std::size_t blocks_max = 64;
  // A request to a server takes as long as receiving several MiB.
  const std::uint64_t block_bytes = platform::is_url(object.path) ? 64 * KiB : file_block_bytes_;
  if (to.size() > block_bytes || offset > object.bytes || to.size() > object.bytes - offset)
    return store_.read(object, offset, to);
  if (object != object_ || blocks_.size() >= blocks_max) blocks_.clear();
  object_ = object;
  while (!to.empty()) {
    const std::uint64_t first = offset / block_bytes * block_bytes;
    if (!blocks_.contains(first)) {
      Bytes block(std::min(block_bytes, object.bytes - first));
      TW_TRY(store_.read(object, first, block));
      blocks_[first] = std::move(block);
    }
    const ByteView rest = ByteView(blocks_[first]).subspan(offset - first);
    const std::size_t size = std::min(rest.size(), to.size());
    std::memcpy(to.data(), rest.data(), size);
    to = to.subspan(size);
    offset += size;
  }
  return {};
}

}  // namespace tidewright::dataset

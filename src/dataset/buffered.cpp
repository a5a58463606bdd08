#include "dataset/buffered.hpp"

#include <algorithm>

namespace tidewright::dataset {

Result<> Buffered::read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) {
  const std::uint64_t block_bytes = platform::is_url(object.path) ? remote_block_bytes_ : file_block_bytes_;
  if (to.size() > block_bytes || offset > object.bytes || to.size() > object.bytes - offset)
    return store_.read(object, offset, to);
  while (!to.empty()) {
    const std::uint64_t first = offset / block_bytes * block_bytes;
    const auto fetch = [&]() -> Result<SharedBytes> {
      const auto block = std::make_shared<Bytes>(std::min(block_bytes, object.bytes - first));
      TW_TRY(store_.read(object, first, *block));
      return block;
    };
    const auto block =
        blocks_.get({object.path, first}, fetch, [](const Bytes& made) { return made.size() + 256; });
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

}  // namespace tidewright::dataset

// A store through which many small reads of metadata become a few requests. Safe on any thread.
#pragma once

#include "dataset/recent.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

class Buffered final : public platform::Objects {
 public:
  // The sizes of requests for a file and for a URL. The latter takes as long as receiving several MiB.
  explicit Buffered(platform::Objects& store, std::uint64_t file_block_bytes = 4 * KiB,
                    std::uint64_t remote_block_bytes = 64 * KiB)
      : store_(store), file_block_bytes_(file_block_bytes), remote_block_bytes_(remote_block_bytes) {}

  platform::Objects& store() const { return store_; }

  Result<std::optional<platform::Object>> stat(const std::string& path) override { return store_.stat(path); }
  Result<std::vector<platform::Object>> list(const std::string& prefix) override {
    return store_.list(prefix);
  }
  Result<platform::Globbed> glob(const std::string& pattern) override { return store_.glob(pattern); }

  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override;

 private:
  platform::Objects& store_;
  const std::uint64_t file_block_bytes_, remote_block_bytes_;
  Recent<std::pair<std::string, std::uint64_t>, Bytes> blocks_{2 * MiB};  // by path and offset
};

}  // namespace tidewright::dataset

// A store through which many small reads of metadata become a few requests. Safe on any thread.
#pragma once

#include <atomic>
#include <set>

#include "dataset/recent.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

// How much of its first block any file of a series has needed. The others' headers are seldom longer.
using HeadBytes = std::atomic<std::uint64_t>;

class Buffered final : public platform::Objects {
 public:
  static constexpr std::uint64_t usual_block_bytes = 64 * KiB;
  // What one with that series will first ask a server for.
  static std::uint64_t first_request_bytes(std::uint64_t series) {
    return series > 0 ? series : usual_block_bytes;
  }

  // The sizes of requests for a file and for a URL. The latter takes as long as receiving several MiB.
  explicit Buffered(platform::Objects& store, std::uint64_t file_block_bytes = 4 * KiB,
                    std::uint64_t remote_block_bytes = usual_block_bytes)
      : store_(store), file_block_bytes_(file_block_bytes), remote_block_bytes_(remote_block_bytes) {}

  // For a file of a series. It asks a server for the rest of the first block only if that is needed.
  Buffered(platform::Objects& store, HeadBytes& series) : Buffered(store) {
    series_ = &series;
    head_bytes_ = series;
  }
  ~Buffered() override;

  // The same, where the header is thought to be short.
  void expect_head(std::uint64_t bytes) { head_bytes_ = bytes; }

  platform::Objects& store() const { return store_; }

  Result<std::optional<platform::Object>> stat(const std::string& path) override { return store_.stat(path); }
  Result<std::vector<platform::Object>> list(const std::string& prefix) override {
    return store_.list(prefix);
  }
  Result<platform::Globbed> glob(const std::string& pattern) override { return store_.glob(pattern); }

  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override;
  void allow_for(const Error& error) override { store_.allow_for(error); }

  // Looks again at every object that has been read. `unavailable` if one is no longer the same.
  Result<> check_unchanged();

 private:
  platform::Objects& store_;
  const std::uint64_t file_block_bytes_, remote_block_bytes_;
  HeadBytes* series_ = nullptr;
  std::uint64_t head_bytes_ = 0;
  HeadBytes needed_ = 0;
  using Version = std::tuple<std::string, std::uint64_t, std::int64_t>;  // a path, size and stamp
  Recent<std::pair<Version, std::uint64_t>, Bytes> blocks_{2 * MiB};     // by object, and where they may end
  std::mutex mutex_;
  std::set<Version> read_;
};

}  // namespace tidewright::dataset

// A redirect may lead to another copy with each request, so what one request finds says nothing of the next.
// An object whose sample covers every byte is therefore read whole once, for a checksum of each block. Then
// each read is held against those, wherever it was led. Safe on any thread.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

class BlockSums {
 public:
  using Sums = std::vector<std::uint64_t>;
  using Read = std::function<Result<>(std::uint64_t offset, std::span<std::byte> to)>;

  // Null unless they have been learnt.
  std::shared_ptr<const Sums> find(const Object& pinned);
  // `failure` if the bytes are not the sample's. Threads that ask at once share one reading.
  Result<std::shared_ptr<const Sums>> learn(const Object& pinned, const Read& unchecked);
  static Result<> read(const Sums& sums, const Object& pinned, std::uint64_t offset, std::span<std::byte> to,
                       const Read& unchecked);

 private:
  using Learnt = Result<std::shared_ptr<const Sums>>;

  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const Sums>> known_;
  std::size_t known_bytes_ = 0;
  std::map<std::uint64_t, std::shared_future<Learnt>> under_way_;  // at most one for each thread
};

}  // namespace tidewright::platform

#include "store/checker.hpp"

namespace tidewright::store {
namespace {

// A smaller chunk is checked in less time than it takes to wake a thread.
constexpr std::size_t handed_over_bytes_min = 128 * KiB;

}  // namespace

void Checker::check(ChunkKey key, std::uint64_t fingerprint, const SharedView& chunk,
                    std::function<void()> intact) {
  const auto is_intact = [key, fingerprint, chunk] {
    const std::optional<ChunkHeader> header = check_chunk(chunk.view());
    return header && header->key == key && header->fingerprint == fingerprint;
  };
  if (chunk.size() < handed_over_bytes_min || bytes_ >= bytes_max_) return is_intact() ? intact() : void();
  bytes_ += chunk.size();
  const auto verdict = std::make_shared<bool>();
  background_.run(
      [verdict, is_intact] { *verdict = is_intact(); },
      [this, verdict, entry = keys_.insert(key), bytes = chunk.size(), intact = std::move(intact)] {
        bytes_ -= bytes;
        keys_.erase(entry);
        if (*verdict) intact();
      });
}

}  // namespace tidewright::store

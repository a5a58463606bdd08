#include "store/scrubber.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

// About 9 GB a day. It must be harmless when a thousand nodes share one disk.
constexpr auto interval = 5s;
constexpr std::int64_t bytes_each_interval = 512 * KiB;
constexpr std::int64_t read_cost_bytes_min = 32 * KiB;

}  // namespace

Scrubber::Scrubber(platform::Clock& clock, Shelf& shelf)
    : shelf_(shelf), alarm_(clock.alarm([this] { wake(); })) {
  shelf_.on_suspicion([this] { hurry(); });
  rest();
}

// Damage comes in runs. And until a dead disk's chunks are found out, a job may be called done on their
// account.
void Scrubber::hurry() {
  credit_bytes_ = bytes_each_interval;
  hurried_ = true;
  if (alarm_->is_set()) rest();
}

void Scrubber::rest() { alarm_->set(std::exchange(hurried_, false) ? 0s : interval); }

void Scrubber::wake() {
  if (!shelf_.log().disk()) return rest();
  credit_bytes_ = std::min(credit_bytes_ + bytes_each_interval, bytes_each_interval);
  shelf_.audit([this] {
    const auto& entries = shelf_.inventory().entries();
    if (entries.lower_bound(next_) == entries.end()) next_ = {};
    read_next();
  });
}

void Scrubber::read_next() {
  const auto& entries = shelf_.inventory().entries();
  const auto entry = entries.lower_bound(next_);
  if (entry == entries.end()) next_ = {};
  if (entry == entries.end() || credit_bytes_ <= 0) return rest();

  const ChunkKey key = entry->first;
  next_ = {key.job, key.shard, key.leg + 1};
  credit_bytes_ -= std::max<std::int64_t>(entry->second.bytes, read_cost_bytes_min);
  shelf_.uncache(key);
  shelf_.read(key, [this](const auto&) { read_next(); });
}

}  // namespace tidewright::store

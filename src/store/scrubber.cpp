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
  alarm_->set(interval);
}

void Scrubber::wake() {
  if (shelf_.catalog().entries().empty()) return alarm_->set(interval);
  credit_bytes_ = std::min(credit_bytes_ + bytes_each_interval, bytes_each_interval);
  shelf_.audit([this](const auto&) { read_next(); });
}

void Scrubber::read_next() {
  const auto& entries = shelf_.catalog().entries();
  const auto entry = entries.lower_bound(next_);
  if (entry == entries.end()) next_ = {};
  if (entry == entries.end() || credit_bytes_ <= 0) return alarm_->set(interval);

  const ChunkKey key = entry->first;
  next_ = {key.job, key.shard, key.leg + 1};
  credit_bytes_ -= std::max<std::int64_t>(entry->second.bytes(), read_cost_bytes_min);
  shelf_.reread(key, [this](const std::optional<Bytes>& chunk) {
    // Damage comes in runs, and a dead disk must not take days to be found out.
    if (!chunk) credit_bytes_ = bytes_each_interval;
    read_next();
  });
}

}  // namespace tidewright::store

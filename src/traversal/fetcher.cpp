#include "traversal/fetcher.hpp"

namespace tidewright::traversal {

using namespace std::chrono_literals;

constexpr std::uint32_t windows_ahead = 2;

Fetcher::Fetcher(const Kit& kit, supply::BrickCache& cache, supply::FileSupply& files,
                 const platform::Clock& clock)
    : kit_(kit), cache_(cache), files_(files), clock_(clock) {}

std::ptrdiff_t Fetcher::pins_max() const {
  return std::clamp<std::ptrdiff_t>(cache_.capacity_bytes() / 2 / kit_.brick_bytes(), 1, 256);
}

bool Fetcher::prepare(QueueKey key, Queue& queue, std::ptrdiff_t& pins_left) {
  Pins& pins = queue.pins;
  if (pins.empty()) {
    if (pins_left <= 0) return false;
    for (const std::uint32_t snapshot : kit_.windows.snapshots(key.window))
      pins[{key.member, snapshot, key.brick}];
  }
  pins_left -= std::ssize(pins);
  if (std::exchange(queue.fetched, true)) return true;
  for (auto& [brick, slot] : pins) {
    if (!slot) slot = cache_.claim(kit_.id, brick);
    if (slot->filled) continue;
    fetch(brick, slot);
    queue.fetched = false;
  }
  return queue.fetched;
}

void Fetcher::read_ahead(QueueKey key, std::uint32_t frontier) {
  const std::uint32_t end = std::min<std::uint32_t>(key.window + 1 + windows_ahead, kit_.windows.count());
  for (std::uint32_t window = key.window + 1; window < end && window <= frontier + lead_max(); ++window) {
    const field::BrickKey brick{key.member, kit_.windows.snapshots(window)[1], key.brick};
    if (cache_.contains(kit_.id, brick)) continue;
    if (trouble() || outstanding_ >= pins_max() || !cache_.has_room_ahead()) return;
    fetch(brick, cache_.claim(kit_.id, brick));
  }
}

void Fetcher::fetch(field::BrickKey key, const std::shared_ptr<supply::Slot>& slot) {
  if (resting() || !slot->take_to_fill()) return;
  ++outstanding_;
  files_.fetch(kit_.id, key, slot->values, [this, slot](const Result<>& result) {
    --outstanding_;
    slot->filled = result.has_value();
    slot->being_filled = false;
    if (!result) note_trouble(result.error());
  });
}

void Fetcher::note_trouble(Error error) {
  if (trouble_ && trouble_->kind != Error::Kind::unavailable) return;
  trouble_ = std::move(error);
  rest_until_ = clock_.now() + 500ms;
}

std::optional<Error> Fetcher::trouble() const {
  if (trouble_ && trouble_->kind == Error::Kind::unavailable && clock_.now() > rest_until_ + 1500ms)
    return std::nullopt;
  return trouble_;
}

}  // namespace tidewright::traversal

#include "supply/brick_cache.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright::supply {
namespace {

constexpr std::int64_t earliest = std::numeric_limits<std::int64_t>::min();
constexpr std::size_t unspared_bytes = 96 * MiB;

bool in_use(const std::shared_ptr<Slot>& slot) { return slot.use_count() > 1; }

}  // namespace

bool BrickCache::Shelf::is_live(const Key& key) const {
  const auto frontier = frontiers.find(key.member);
  return frontier == frontiers.end() || key.order >= frontier->second;
}

void BrickCache::open(JobId job, std::size_t brick_bytes, bool backward, std::size_t file_bytes,
                      std::size_t homes_bytes) {
  const std::size_t rest = memory_bytes_ - file_bytes;
  const std::size_t spare = std::min(rest - std::min(rest, unspared_bytes), rest / 3 * 2);
  const std::lock_guard lock(mutex_);
  shelves_[job] = {brick_bytes, backward, file_bytes + std::min(homes_bytes, spare)};
  fit_capacity();
}

// It changes so rarely that the cache simply starts afresh.
void BrickCache::fit_capacity() {
  std::size_t left_bytes = 0;
  for (const auto& [job, shelf] : shelves_) left_bytes = std::max(left_bytes, shelf.left_bytes);
  const std::size_t bytes = shelves_.empty() ? 0 : memory_bytes_ - left_bytes;
  if (capacity_bytes_.exchange(bytes) == bytes) return;
  for (auto entry = entries_.begin(); entry != entries_.end();) entry = erase(entry);
  arena_.reset();
}

void BrickCache::close(JobId job) {
  const std::lock_guard lock(mutex_);
  auto entry = entries_.lower_bound({job, 0, earliest, 0});
  while (entry != entries_.end() && entry->first.job == job) entry = erase(entry);
  shelves_.erase(job);
  fit_capacity();
}

void BrickCache::drop(JobId job, std::uint32_t member) {
  const std::lock_guard lock(mutex_);
  auto entry = entries_.lower_bound({job, member, earliest, 0});
  while (entry != entries_.end() && entry->first.job == job && entry->first.member == member)
    entry = erase(entry);
}

void BrickCache::set_frontier(JobId job, std::uint32_t member, std::uint32_t snapshot) {
  const std::lock_guard lock(mutex_);
  Shelf& shelf = shelves_.at(job);
  const std::int64_t is = shelf.order_of(snapshot);
  const std::int64_t was = std::exchange(shelf.frontiers.try_emplace(member, earliest).first->second, is);
  if (is == was) return;
  std::int64_t& furthest = shelf.furthest.try_emplace(member, is).first->second;
  furthest = std::max(furthest, is);
  shelf.kept_behind = std::max(shelf.kept_behind, furthest - is);
  const std::size_t between = std::distance(entries_.lower_bound({job, member, std::min(was, is), 0}),
                                            entries_.lower_bound({job, member, std::max(was, is), 0}));
  shelf.live_bricks = is > was ? shelf.live_bricks - between : shelf.live_bricks + between;
}

bool BrickCache::contains(JobId job, field::BrickKey key) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains({job, key.member, shelves_.at(job).order_of(key.snapshot), key.brick});
}

std::shared_ptr<Slot> BrickCache::claim(JobId job, field::BrickKey brick) {
  const std::lock_guard lock(mutex_);
  const auto open = shelves_.find(job);
  if (open == shelves_.end()) return nullptr;
  Shelf& shelf = open->second;
  const Key key{job, brick.member, shelf.order_of(brick.snapshot), brick.brick};
  if (const auto found = entries_.find(key); found != entries_.end()) {
    uses_.splice(uses_.end(), uses_, found->second.use);
    return found->second.slot;
  }

  if (!arena_) arena_ = std::make_shared<Arena>(capacity_bytes_);
  if (const auto furthest = shelf.furthest.find(brick.member); furthest != shelf.furthest.end()) {
    const auto stale = first_unused(job, brick.member, furthest->second - shelf.kept_behind);
    if (stale != entries_.end()) erase(stale);
  }
  auto slot = std::make_shared<Slot>();
  while (!(slot->values = arena_->allocate(shelf.brick_bytes))) {
    const auto evicted = victim();
    if (evicted == entries_.end()) {
      const auto extra = std::make_shared<std::vector<float>>(shelf.brick_bytes / sizeof(float));
      slot->values = {extra, extra->data()};
      return slot;  // not cached, so that the excess ends with its use
    }
    erase(evicted);
  }
  entries_[key] = {slot, uses_.insert(uses_.end(), key)};
  if (shelf.is_live(key)) ++shelf.live_bricks;
  return slot;
}

BrickCache::Entries::iterator BrickCache::first_unused(JobId job, std::uint32_t member,
                                                       std::int64_t end_order) {
  const auto end = entries_.lower_bound({job, member, end_order, 0});
  for (auto entry = entries_.lower_bound({job, member, earliest, 0}); entry != end; ++entry)
    if (!in_use(entry->second.slot)) return entry;
  return entries_.end();
}

BrickCache::Entries::iterator BrickCache::victim() {
  for (const auto& [job, shelf] : shelves_)
    for (const auto& [member, frontier] : shelf.frontiers)
      if (const auto entry = first_unused(job, member, frontier); entry != entries_.end()) return entry;
  for (const Key& key : uses_)
    if (const auto entry = entries_.find(key); !in_use(entry->second.slot)) return entry;
  return entries_.end();
}

BrickCache::Entries::iterator BrickCache::erase(Entries::iterator entry) {
  Shelf& shelf = shelves_.at(entry->first.job);
  if (shelf.is_live(entry->first)) --shelf.live_bricks;
  uses_.erase(entry->second.use);
  return entries_.erase(entry);
}

bool BrickCache::has_room_ahead() const {
  const std::lock_guard lock(mutex_);
  std::size_t live_bytes = 0;
  for (const auto& [job, shelf] : shelves_) live_bytes += shelf.live_bricks * shelf.brick_bytes;
  return live_bytes < capacity_bytes_ * 9 / 10;
}

}  // namespace tidewright::supply

#include "supply/brick_cache.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <limits>

#include "base/bytes.hpp"

namespace tidewright::supply {
namespace {

constexpr std::int64_t earliest = std::numeric_limits<std::int64_t>::min();
constexpr std::int64_t latest = std::numeric_limits<std::int64_t>::max();

// With no more than this, fresh memory is not worth the risk of fetching a brick twice.
constexpr std::size_t unfelt_bytes = 64 * MiB;
// A brick's fresh pages cost about as much as fetching it so many times.
constexpr std::size_t fetches_per_fresh_brick = 2;

bool in_use(const std::shared_ptr<Slot>& slot) { return slot.use_count() > 1; }

}  // namespace

float* Slot::room() {
  std::call_once(taking_, [this] {
    if (arena_) values_ = arena_->allocate();
    if (values_) return;
    const auto extra = std::make_shared<std::vector<float>>(bytes_ / sizeof(float));
    values_ = {extra, extra->data()};
  });
  return values_.get();
}

std::size_t BrickCache::untouched_bytes() {
  const std::lock_guard lock(mutex_);
  std::size_t in_arenas = 0;
  bool uses_heap = false;
  for (const auto& [job, opened] : jobs_) {
    in_arenas += opened.arena ? opened.arena->taken_bytes() : 0;
    uses_heap |= opened.uses_heap;
  }
  return capacity_bytes_ - std::min(in_arenas + (uses_heap ? used_bytes_ : 0), capacity_bytes_);
}

void BrickCache::set_capacity(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = bytes;
  make_room(0);
  for (const auto& [job, opened] : jobs_)
    if (opened.arena) opened.arena->trim();
}

void BrickCache::open(JobId job, std::size_t brick_bytes, bool backward) {
  const std::lock_guard lock(mutex_);
  jobs_[job] = {brick_bytes, backward};
}

void BrickCache::close(JobId job) {
  const std::lock_guard lock(mutex_);
  auto entry = entries_.lower_bound({job, 0, earliest, 0});
  while (entry != entries_.end() && entry->first.job == job) entry = erase(entry);
  jobs_.erase(job);
}

void BrickCache::set_oldest(JobId job, std::uint32_t member, std::optional<std::uint32_t> snapshot) {
  const std::lock_guard lock(mutex_);
  Opened& opened = jobs_.at(job);
  Progress& progress = opened.members.try_emplace(member, Progress{latest, earliest / 2}).first->second;
  progress.oldest = snapshot ? opened.order_of(*snapshot) : latest;
  if (!snapshot) return void(opened.ended.insert(member));
  opened.ended.erase(member);
  progress.furthest = std::max(progress.furthest, progress.oldest);
  opened.kept_behind = std::max(opened.kept_behind, progress.furthest - progress.oldest);
  if (!opened.reads_behind) drop_passed(job, member, progress);
}

void BrickCache::drop_passed(JobId job, std::uint32_t member, Progress& progress) {
  Opened& opened = jobs_.at(job);
  const std::int64_t first_kept = std::min(progress.oldest, progress.furthest - opened.earned_behind);
  std::size_t dropped = 0;
  const auto end = entries_.lower_bound({job, member, first_kept, 0});
  for (auto entry = entries_.lower_bound({job, member, earliest, 0});
       entry != end && used_bytes_ > unfelt_bytes;) {
    if (in_use(entry->second.slot)) {
      ++entry;
      continue;
    }
    progress.dropped_before = std::max(progress.dropped_before, entry->first.order + 1);
    dropped += entry->first.order + 1 == first_kept ? 1 : 0;
    entry = erase(entry);
  }
  progress.snapshot_bricks = std::max(progress.snapshot_bricks, dropped);
}

// Once misses have cost as much as the room that would have spared them, that room is kept.
void BrickCache::note_miss(Opened& opened, const Progress& progress, std::int64_t order) {
  if (order >= progress.dropped_before) return;
  std::size_t snapshot_bricks = 0;
  for (const auto& [member, its] : opened.members)
    snapshot_bricks += its.oldest == latest ? 0 : its.snapshot_bricks;
  if (++opened.misses < fetches_per_fresh_brick * snapshot_bricks) return;
  opened.misses = 0;
  opened.earned_behind = std::max(opened.earned_behind, progress.furthest - order);
}

std::shared_ptr<Slot> BrickCache::find(JobId job, field::BrickKey key) {
  const std::lock_guard lock(mutex_);
  return use({job, key.member, jobs_.at(job).order_of(key.snapshot), key.brick});
}

std::shared_ptr<Slot> BrickCache::use(const Key& key) {
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  Entry& entry = *found->second;
  // One that is far from eviction need not be moved.
  if (claims_ - entry.used_at >= entries_.size() / 8) {
    uses_.splice(uses_.end(), uses_, entry.use);
    entry.used_at = claims_;
  }
  return entry.slot;
}

std::shared_ptr<Slot> BrickCache::claim(JobId job, field::BrickKey brick) {
  const std::lock_guard lock(mutex_);
  const auto open = jobs_.find(job);
  if (open == jobs_.end()) return nullptr;
  Opened& opened = open->second;
  const Key key{job, brick.member, opened.order_of(brick.snapshot), brick.brick};
  if (auto slot = use(key)) return slot;

  if (const auto progress = opened.members.find(brick.member); progress != opened.members.end()) {
    note_miss(opened, progress->second, key.order);
    const std::int64_t first_kept = progress->second.furthest - opened.kept_behind;
    opened.reads_behind |= key.order < first_kept && progress->second.oldest != latest;
    const auto stale = opened.reads_behind ? entries_.end() : first_stale(job, brick.member, first_kept);
    if (stale != entries_.end()) erase(stale);
  }
  make_room(opened.brick_bytes);
  // Only what is used takes memory. The rest is for excess.
  if (const std::size_t bytes = memory_bytes_ + memory_bytes_ / 8; !opened.arena && may_add_arena(bytes))
    opened.arena = std::make_shared<Arena>(bytes, opened.brick_bytes);
  opened.uses_heap |= !opened.arena;
  auto slot = std::make_shared<Slot>(opened.arena, opened.brick_bytes);
  index_[key] = &(entries_[key] = {slot, uses_.insert(uses_.end(), key), ++claims_});
  used_bytes_ += opened.brick_bytes;
  if (jobs_.size() > 1) trim_beyond_capacity(opened);
  return slot;
}

// No job can reuse another's spare room, so that goes back to the system once memory is short. The slack
// spares a call to the system for every brick.
void BrickCache::trim_beyond_capacity(const Opened& needy) {
  std::size_t spare = 0;
  for (const auto& [job, opened] : jobs_) spare += opened.arena ? opened.arena->spare_bytes() : 0;
  if (used_bytes_ + spare <= capacity_bytes_ + capacity_bytes_ / 16) return;
  for (const auto& [job, opened] : jobs_)
    if (opened.arena && &opened != &needy) opened.arena->trim();
}

// Each takes its whole size of address space, however little it holds. A job without one uses the heap, and
// its workers get copies. Under `ulimit -v` that heap needs room too, so arenas get a quarter of the limit at
// most.
bool BrickCache::may_add_arena(std::size_t bytes) const {
  const std::size_t arenas = 1 + std::ranges::count_if(jobs_, [](auto& job) { return !!job.second.arena; });
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 && arenas * bytes <= limit.rlim_cur / 4;
}

void BrickCache::make_room(std::size_t bytes) {
  while (used_bytes_ + bytes > capacity_bytes_) {
    const auto evicted = victim();
    if (evicted == entries_.end()) return;
    erase(evicted);
  }
}

BrickCache::Entries::iterator BrickCache::first_unused(JobId job, std::uint32_t member,
                                                       std::int64_t end_order) {
  const auto end = entries_.lower_bound({job, member, end_order, 0});
  for (auto entry = entries_.lower_bound({job, member, earliest, 0}); entry != end; ++entry)
    if (!in_use(entry->second.slot)) return entry;
  return entries_.end();
}

BrickCache::Entries::iterator BrickCache::first_stale(JobId job, std::uint32_t member,
                                                      std::int64_t first_kept) {
  for (std::set<std::uint32_t>& ended = jobs_.at(job).ended; !ended.empty(); ended.erase(ended.begin()))
    if (const auto entry = first_unused(job, *ended.begin(), latest); entry != entries_.end()) return entry;
  return first_unused(job, member, first_kept);
}

BrickCache::Entries::iterator BrickCache::victim() {
  for (const auto& [job, opened] : jobs_) {
    if (opened.reads_behind) continue;
    for (const auto& [member, progress] : opened.members)
      if (const auto entry = first_unused(job, member, progress.oldest); entry != entries_.end())
        return entry;
  }
  for (std::size_t left = uses_.size(); left > 0; --left) {
    if (const auto entry = entries_.find(uses_.front()); !in_use(entry->second.slot)) return entry;
    uses_.splice(uses_.end(), uses_, uses_.begin());
  }
  return entries_.end();
}

BrickCache::Entries::iterator BrickCache::erase(Entries::iterator entry) {
  used_bytes_ -= jobs_.at(entry->first.job).brick_bytes;
  uses_.erase(entry->second.use);
  index_.erase(entry->first);
  return entries_.erase(entry);
}

}  // namespace tidewright::supply

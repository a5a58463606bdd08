#include "supply/slab_cache.hpp"

namespace tidewright::supply {
namespace {

// Tracing needs two snapshots and usually fetches about three more.
constexpr std::int64_t snapshots_in_use = 5;

// With the map's node, so that the number of tiny slabs has a bound too.
std::size_t cost_of(const field::Slab& slab) { return slab.bytes + 256; }

}  // namespace

field::SharedSlab SlabCache::use(const SlabName& name) {
  const auto found = slabs_.find(name);
  if (found == slabs_.end()) return nullptr;
  found->second.used_at = bytes_added_;
  return found->second.slab;
}

void SlabCache::add(const SlabName& name, field::SharedSlab slab) {
  const std::size_t cost = cost_of(*slab);
  bytes_added_ += cost;
  if (slabs_.emplace(name, Entry{std::move(slab), bytes_added_}).second) bytes_ += cost;
}

void SlabCache::drop(JobId job) {
  for (auto slab = slabs_.begin(); slab != slabs_.end();)
    slab = slab->first.job == job ? evict(slab) : ++slab;
}

bool SlabCache::make_room(std::size_t bytes) {
  while (!fits(bytes) && !slabs_.empty()) {
    const auto chosen = victim();
    if (chosen == slabs_.end()) return false;
    evict(chosen);
  }
  return true;
}

bool SlabCache::make_spare_room(std::size_t bytes, const SlabName& ahead) {
  while (!fits(bytes) && !slabs_.empty()) {
    const auto chosen = victim();
    if (chosen == slabs_.end()) return false;
    const bool behind =
        chosen->first.same_member(ahead) && ahead.progress - chosen->first.progress > snapshots_in_use;
    if (!behind && !is_stale(chosen->second)) return false;
    evict(chosen);
  }
  return true;
}

// Unused while the whole cache was filled anew: tracing has gone back to start more particles, say.
bool SlabCache::is_stale(const Entry& entry) const { return bytes_added_ - entry.used_at > bytes_max_; }

// A stale slab, or else the least recently used of each member's hindmost.
SlabCache::Slabs::iterator SlabCache::victim() {
  auto chosen = slabs_.end(), hindmost = slabs_.end();
  for (auto slab = slabs_.begin(); slab != slabs_.end(); ++slab) {
    if (slab->second.slab.use_count() > 1) continue;
    if (is_stale(slab->second)) return slab;
    if (hindmost != slabs_.end() && hindmost->first.same_member(slab->first)) continue;
    hindmost = slab;
    if (chosen == slabs_.end() || slab->second.used_at < chosen->second.used_at) chosen = slab;
  }
  return chosen;
}

SlabCache::Slabs::iterator SlabCache::evict(Slabs::iterator slab) {
  bytes_ -= cost_of(*slab->second.slab);
  return slabs_.erase(slab);
}

}  // namespace tidewright::supply

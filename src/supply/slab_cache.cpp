#include "supply/slab_cache.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr std::size_t bytes_unfelt = 128 * MiB;  // so a small wind is never read twice
// Slabs that are kept only in case tracing goes back earn their room, so that its fresh pages are a small
// part of the cost of reading.
constexpr std::size_t bytes_read_per_room = 16, room_per_byte_read_again = 4;

}  // namespace

void SlabCache::resize(std::size_t bytes_max) {
  bytes_max_ = bytes_max;
  if (bytes_max > 0) return void(make_room(0));
  dropped_.clear();
  spared_.clear();
  earned_bytes_.clear();
  has_read_again_ = false;
  slabs_.clear();
  snapshots_.clear();
  bytes_ = 0;
}

field::SharedSlab SlabCache::use(const SlabId& id) {
  const auto found = slabs_.find(id);
  if (found == slabs_.end()) return nullptr;
  snapshots_.at(found->second.moment).used_at = ++uses_;
  return found->second.slab;
}

void SlabCache::add(const SlabId& id, Moment moment, field::SharedSlab slab) {
  if (bytes_max_ == 0 || contains(id)) return;
  has_read_again_ |= dropped_.contains(moment);
  earned_bytes_[moment.member] +=
      spared_.contains(moment) ? room_per_byte_read_again * slab->bytes : slab->bytes / bytes_read_per_room;
  Snapshot& snapshot = snapshots_[moment];
  snapshot.used_at = ++uses_;
  bytes_ += slab->bytes;
  snapshot.bytes += slab->bytes;
  snapshot.ids.push_back(id);
  slabs_[id] = {std::move(slab), moment};
}

void SlabCache::drop_passed(std::uint64_t member, double lag_time, double far_time) {
  if (has_read_again_ || bytes_ <= bytes_unfelt) return;
  drop_ended();
  const auto distance_behind = [](Moment moment, std::pair<double, double> needed) {
    return std::max(needed.first - moment.time, moment.time - needed.second);
  };
  // Most askers come now and then, and have long moved on from where they last said they were.
  const auto by_all = cursors_.times_needed(member),
             by_regulars = cursors_.times_needed(member, 1.5 * lag_time);
  std::vector<std::pair<double, Moment>> passed;  // by how far
  std::size_t passed_bytes = 0;
  for (auto next = snapshots_.lower_bound({member, -Cursors::never});
       next != snapshots_.end() && next->first.member == member; ++next)
    if (const double behind = distance_behind(next->first, by_regulars); behind > 0) {
      passed.emplace_back(behind, next->first);
      passed_bytes += next->second.bytes;
    }
  std::ranges::sort(passed, std::greater());
  for (const auto& [behind, moment] : passed) {
    const bool is_far = distance_behind(moment, by_all) > far_time;
    if (!is_far && (behind <= lag_time || passed_bytes <= earned_bytes_[member] || bytes_ <= bytes_unfelt))
      return;
    const std::size_t before = bytes_;
    while (evict_from(moment)) (is_far ? dropped_ : spared_).insert(moment);
    passed_bytes -= before - bytes_;
  }
}

void SlabCache::drop_ended() {
  for (const std::uint64_t member : cursors_.ended_members()) {
    std::vector<std::pair<std::uint64_t, Moment>> by_use;
    std::size_t its_bytes = 0;
    for (auto next = snapshots_.lower_bound({member, -Cursors::never});
         next != snapshots_.end() && next->first.member == member; ++next) {
      by_use.emplace_back(next->second.used_at, next->first);
      its_bytes += next->second.bytes;
    }
    std::ranges::sort(by_use);
    for (const auto& [used_at, moment] : by_use) {
      if (its_bytes <= earned_bytes_[member] || bytes_ <= bytes_unfelt) break;
      const std::size_t before = bytes_;
      while (evict_from(moment)) spared_.insert(moment);
      its_bytes -= before - bytes_;
    }
  }
}

std::int64_t SlabCache::snapshots_that_fit(std::uint64_t member) const {
  std::size_t all_bytes = 1;
  for (auto next = snapshots_.begin(); next != snapshots_.end();) {
    const std::uint64_t its_member = next->first.member;
    std::size_t largest = 0;
    for (; next != snapshots_.end() && next->first.member == its_member; ++next)
      largest = std::max(largest, next->second.bytes);
    if (its_member == member || cursors_.is_active(its_member)) all_bytes += largest;
  }
  return static_cast<std::int64_t>(bytes_max_ / all_bytes);
}

// That of the first few thousand is part of a node's overhead.
std::size_t SlabCache::bookkeeping_bytes() const {
  constexpr std::size_t bytes_each = 512, slabs_excused = 4096;
  return (std::max(slabs_.size(), slabs_excused) - slabs_excused) * bytes_each;
}

bool SlabCache::make_room(std::size_t bytes, double distance) {
  for (bool ranked = false; bytes_ + bytes + bookkeeping_bytes() > bytes_max_;) {
    const bool may_go = !victims_.empty() &&
                        (victims_.back().distance == Cursors::never || victims_.back().distance > distance);
    if (!ranked && (!may_go || evicted_since_ranked_ > bytes_max_ / 16)) {
      rank_victims();
      ranked = true;
    } else if (!may_go) {
      return false;
    } else if (!evict_from(victims_.back().moment)) {
      if (snapshots_.contains(victims_.back().moment)) on_shortage_();
      victims_.pop_back();
    }
  }
  return true;
}

void SlabCache::rank_victims() {
  victims_.clear();
  evicted_since_ranked_ = 0;
  for (const auto& [moment, snapshot] : snapshots_)
    victims_.push_back({distance(moment), snapshot.used_at, moment});
  std::ranges::sort(victims_, {},
                    [](const Victim& victim) { return std::pair(victim.distance, ~victim.used_at); });
}

bool SlabCache::evict_from(Moment moment) {
  const auto snapshot = snapshots_.find(moment);
  if (snapshot == snapshots_.end()) return false;
  std::deque<SlabId>& ids = snapshot->second.ids;
  const auto idle =
      std::ranges::find_if(ids, [&](const SlabId& id) { return slabs_.at(id).slab.use_count() == 1; });
  if (idle == ids.end()) return false;
  const std::size_t bytes = slabs_.at(*idle).slab->bytes;
  slabs_.erase(*idle);
  bytes_ -= bytes;
  snapshot->second.bytes -= bytes;
  evicted_since_ranked_ += bytes;
  ids.erase(idle);
  if (ids.empty()) snapshots_.erase(snapshot);
  return true;
}

}  // namespace tidewright::supply

#include "supply/slab_cache.hpp"

#include <xxhash.h>

#include <algorithm>

namespace tidewright::supply {
namespace {

// An asker that has been quiet for this long has probably gone on to another member.
constexpr platform::Duration asker_lifetime = std::chrono::seconds(20);

}  // namespace

Moment Moment::of(const field::Description& field, std::uint32_t member, std::uint32_t snapshot) {
  const std::string& path = field::Slabs(field, {member, 0, 0, 0}).file().path;
  return {XXH3_64bits_withSeed(path.data(), path.size(), member), field.times[snapshot]};
}

void SlabCache::resize(std::size_t bytes_max) {
  bytes_max_ = bytes_max;
  if (make_room(0) || bytes_max > 0) return;
  slabs_.clear();
  snapshots_.clear();
  bytes_ = 0;
}

field::SharedSlab SlabCache::use(const SlabId& id) {
  const auto found = slabs_.find(id);
  if (found == slabs_.end()) return nullptr;
  Snapshot& snapshot = snapshots_.at(found->second.moment);
  snapshot.uses.splice(snapshot.uses.end(), snapshot.uses, found->second.use);
  snapshot.used_at = ++uses_;
  return found->second.slab;
}

void SlabCache::add(const SlabId& id, Moment moment, field::SharedSlab slab) {
  if (bytes_max_ == 0 || contains(id)) return;
  Snapshot& snapshot = snapshots_[moment];
  snapshot.used_at = ++uses_;
  bytes_ += slab->bytes;
  slabs_[id] = {std::move(slab), moment, snapshot.uses.insert(snapshot.uses.end(), id)};
}

void SlabCache::note_asker(JobId job, platform::Peer asker, Moment wanted, double oldest, bool backward) {
  const double direction = backward ? -1 : 1, at = wanted.time * direction;
  oldest = std::min(oldest * direction, at);
  Asker& known = askers_[wanted.member].try_emplace({job, asker}, Asker{oldest, at}).first->second;
  // One that has gone back no longer holds what it asked for before.
  known = {oldest, oldest < known.oldest ? at : std::max(known.newest, at), direction, clock_.now()};
}

void SlabCache::forget_askers(JobId job) {
  for (auto& [member, askers] : askers_)
    std::erase_if(askers, [&](const auto& entry) { return entry.first.first == job; });
  std::erase_if(askers_, [](const auto& entry) { return entry.second.empty(); });
}

double SlabCache::distance(Moment moment) const {
  const auto askers = askers_.find(moment.member);
  if (askers == askers_.end()) return never;
  const platform::Instant since = clock_.now() - asker_lifetime;
  double nearest = never;
  for (const auto& [name, asker] : askers->second)
    if (const double at = moment.time * asker.direction; at >= asker.oldest && asker.heard_at > since)
      nearest = std::min(nearest, std::max(at - asker.newest, 0.0));
  return nearest;
}

bool SlabCache::make_room(std::size_t bytes, double distance) {
  for (bool ranked = false; bytes_ + bytes > bytes_max_;) {
    const bool may_go =
        !victims_.empty() && (victims_.back().distance == never || victims_.back().distance > distance);
    if (!ranked && (!may_go || evicted_since_ranked_ > bytes_max_ / 16)) {
      rank_victims();
      ranked = true;
    } else if (!may_go) {
      return false;
    } else if (!evict_from(victims_.back().moment)) {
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
  std::list<SlabId>& uses = snapshot->second.uses;
  const auto idle =
      std::ranges::find_if(uses, [&](const SlabId& id) { return slabs_.at(id).slab.use_count() == 1; });
  if (idle == uses.end()) return false;
  const std::size_t bytes = slabs_.extract(*idle).mapped().slab->bytes;
  bytes_ -= bytes;
  evicted_since_ranked_ += bytes;
  uses.erase(idle);
  if (uses.empty()) snapshots_.erase(snapshot);
  return true;
}

}  // namespace tidewright::supply

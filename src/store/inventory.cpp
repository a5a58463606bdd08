#include "store/inventory.hpp"

#include <utility>

namespace tidewright::store {

Entry Entry::of(ByteView chunk, Place place) {
  const auto header = load<ChunkHeader>(chunk.data());
  return {std::move(place), header.fingerprint,          header.tally,
          header.bytes,     store::slice_offsets(chunk), outcome_before(chunk)};
}

const Entry* Inventory::find(ChunkKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

std::vector<Holding> Inventory::holdings() const {
  std::vector<Holding> all;
  all.reserve(runs_.size());
  for (const auto& [last, run] : runs_) all.push_back(run);
  return all;
}

std::vector<Holding> Inventory::holdings(ShardKey shard) const {
  std::vector<Holding> some;
  for (auto run = runs_.lower_bound({shard.first, shard.second, 0});
       run != runs_.end() && ShardKey(run->first.job, run->first.shard) == shard; ++run)
    some.push_back(run->second);
  return some;
}

void Inventory::add(ChunkKey key, Entry entry) {
  const auto [place, added] = entries_.try_emplace(key, std::move(entry));
  if (!added) return;
  changed_.emplace(key.job, key.shard);
  bytes_ += place->second.bytes;

  const ChunkKey next{key.job, key.shard, key.leg + 1};
  const auto before = is_joined(key) ? runs_.extract({key.job, key.shard, key.leg - 1}) : Runs::node_type();
  const std::uint32_t first_leg = before ? before.mapped().first_leg : key.leg;
  add_run(first_leg, is_joined(next) ? runs_.lower_bound(next)->first : key);
}

// Whether this chunk and the one before it are both here, and of one run.
bool Inventory::is_joined(ChunkKey key) const {
  const Entry *entry = find(key), *earlier = key.leg > 0 ? find({key.job, key.shard, key.leg - 1}) : nullptr;
  return entry != nullptr && earlier != nullptr &&
         follows(entry->before, outcome_of(key.shard, earlier->tally));
}

void Inventory::add_run(std::uint32_t first_leg, ChunkKey last) {
  runs_[last] = {.job = last.job,
                 .shard = last.shard,
                 .first_leg = first_leg,
                 .end_leg = last.leg + 1,
                 .tally = entries_.at(last).tally,
                 .before = entries_.at({last.job, last.shard, first_leg}).before};
}

void Inventory::remove(ChunkKey key) {
  const auto removed = entries_.extract(key);
  if (!removed) return;
  changed_.emplace(key.job, key.shard);
  bytes_ -= removed.mapped().bytes;

  const auto run = runs_.lower_bound(key);
  const std::uint32_t first_leg = run->second.first_leg;
  if (run->first == key) {
    runs_.erase(run);
  } else {
    add_run(key.leg + 1, run->first);
  }
  if (first_leg < key.leg) add_run(first_leg, {key.job, key.shard, key.leg - 1});
}

void Inventory::remove(JobId job) {
  auto entry = entries_.lower_bound({job});
  while (entry != entries_.end() && entry->first.job == job) remove((entry++)->first);
}

}  // namespace tidewright::store

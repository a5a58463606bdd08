#include "store/inventory.hpp"

namespace tidewright::store {

Entry Entry::of(ByteView chunk, Place place) {
  const auto header = load<ChunkHeader>(chunk.data());
  return {std::move(place), header.fingerprint, header.tally, header.bytes, store::slice_offsets(chunk)};
}

const Entry* Inventory::find(ChunkKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

std::vector<Holding> Inventory::holdings() const {
  std::vector<Holding> all;
  for (const auto& [key, entry] : entries_) {
    if (all.empty() || ChunkKey{all.back().job, all.back().shard, all.back().end_leg} != key) {
      all.push_back({.job = key.job, .shard = key.shard, .first_leg = key.leg});
    }
    all.back().end_leg = key.leg + 1;
    all.back().tally = entry.tally;
  }
  return all;
}

void Inventory::add(ChunkKey key, Entry entry) {
  const auto [place, added] = entries_.try_emplace(key, std::move(entry));
  if (added) bytes_ += place->second.bytes;
}

void Inventory::remove(ChunkKey key) {
  if (const auto removed = entries_.extract(key)) bytes_ -= removed.mapped().bytes;
}

void Inventory::remove(JobId job) {
  auto entry = entries_.lower_bound({job});
  while (entry != entries_.end() && entry->first.job == job) remove((entry++)->first);
}

}  // namespace tidewright::store

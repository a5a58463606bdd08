#include "field/source.hpp"

#include "field/flows.hpp"
#include "field/netcdf/reader.hpp"

namespace tidewright::field {

Result<> Source::fill(BrickKey key, float* values) {
  if (bricks_.field().flow != Flow::files) {
    generate_brick(bricks_, key, values);
    return {};
  }
  for (const Part& part : parts_of(bricks_, key)) {
    const Result<SharedSlab> slab = slab_of(part.slab);
    TW_TRY(slab);
    (*slab)->cut(part.box, destination_of(bricks_, key.brick, part, values));
  }
  interleave_wind(bricks_, key.brick, values);
  return {};
}

Result<SharedSlab> Source::slab_of(SlabKey key) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    by_age_.splice(by_age_.end(), by_age_, found->second);
    return found->second->second;
  }
  // Of the snapshots that are inflated anyway, keep as many as would half fill the cache.
  const Description& field = bricks_.field();
  const auto kept =
      static_cast<std::uint32_t>(std::max<std::uint64_t>(bytes_max_ / 2 / field.snapshot_bytes(), 1));
  const auto [earliest, latest] = Slabs(field, key).inflated_together();
  const std::uint32_t first = key.snapshot - (key.snapshot - earliest) % kept;
  const std::uint32_t last = std::min(latest, first + kept - 1);
  const auto read = netcdf::read_slabs(field, {{key, first, last}}, pages_);
  TW_TRY(read);
  for (std::uint32_t snapshot = first; snapshot <= last; ++snapshot)
    keep({key.member, snapshot, key.variable, key.slab}, (*read)[snapshot - first]);
  return (*read)[key.snapshot - first];
}

void Source::keep(SlabKey key, SharedSlab slab) {
  if (by_key_.contains(key)) return;
  bytes_ += slab->bytes;
  by_key_[key] = by_age_.emplace(by_age_.end(), key, std::move(slab));
  for (; bytes_ > bytes_max_ && by_age_.size() > 1; by_age_.pop_front()) {
    bytes_ -= by_age_.front().second->bytes;
    by_key_.erase(by_age_.front().first);
  }
}

}  // namespace tidewright::field

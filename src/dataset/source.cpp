#include "dataset/source.hpp"

#include <algorithm>
#include <cmath>

#include "dataset/formula/flows.hpp"
#include "dataset/parallel.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::dataset {

using field::BrickKey, field::Flow, field::Part, field::SharedSlab, field::SlabKey;

namespace {

constexpr std::size_t threads_max = 8, remote_threads_max = 16;

bool is_remote(const field::Files& files) {
  return !files.files.empty() && platform::is_url(files.files.front().object.path);
}

}  // namespace

Source::Source(const field::Bricks& bricks, std::size_t slab_bytes_max, std::size_t threads)
    : bricks_(bricks),
      bytes_max_(slab_bytes_max),
      threads_(is_remote(bricks.field().files) ? remote_threads_max : std::min(threads, threads_max)),
      objects_(platform::make_paced_objects()),
      dataset_({std::shared_ptr<void>(), &bricks.field()}, piece_scratch_bytes_max) {}

Result<> Source::fill(BrickKey key, float* values, bool is_last) {
  if (bricks_.field().flow != Flow::files) {
    generate_brick(bricks_, key, values);
    return {};
  }
  const Result<Result<>> pasted = paste(key, parts_of(bricks_, key), values, is_last);
  TW_TRY(pasted);
  if (!*pasted) {
    TW_TRY(excuse_ ? excuse_() : *pasted);
    std::fill_n(values, bricks_.floats_max(), NAN);
    TW_TRY(paste(key, parts_of(bricks_, key), values, is_last));
  }
  interleave_wind(bricks_, key.brick, values);
  return {};
}

Result<> Source::fill_scalar(BrickKey key, std::uint32_t variable, float* values) {
  std::vector<Part> parts = parts_of(bricks_, key);
  std::erase_if(parts, [&](const Part& part) { return part.slab.variable != variable; });
  const Result<Result<>> pasted = paste(key, parts, values);
  TW_TRY(pasted);
  TW_TRY(*pasted);
  finish_scalar(bricks_, key.brick, variable, values);
  return {};
}

Result<Result<>> Source::paste(BrickKey key, std::vector<Part> parts, float* values, bool is_last) {
  std::set<SlabKey> wanted;
  std::map<SlabKey, int> parts_left;
  for (const Part& part : parts) wanted.insert(part.slab), ++parts_left[part.slab];
  // If there is room for all, threads begin on different variables, and do not wait for one piece.
  std::size_t bytes = 0;
  for (const SlabKey slab : wanted) bytes += field::Slabs(bricks_.field(), slab).bytes();
  if (bytes <= bytes_max_ / 2)
    std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.slab.slab; });
  // Nor do several wait for one slab of a server, while other slabs have not been asked for.
  if (std::set<SlabKey> seen; bytes <= bytes_max_ / 2 && is_remote(bricks_.field().files)) {
    std::vector<Part> firsts, others;
    for (const Part& part : parts) (seen.insert(part.slab).second ? firsts : others).push_back(part);
    std::ranges::copy(others, std::ranges::copy(firsts, parts.begin()).out);
  }
  Result<> verdict;
  const Result<> read = try_in_parallel(
      parts.size(), threads_,
      [&](std::size_t i) {
        const SlabKey of = parts[i].slab;
        return slab_of(of, wanted).map([&](const Result<SharedSlab>& slab) {
          if (!slab) {
            const std::scoped_lock lock(mutex_);
            if (verdict) verdict = tl::unexpected(slab.error());
            return;
          }
          fill_part(bricks_, key.brick, parts[i], **slab, values);
          if (!is_last || of.member != key.member || of.snapshot != key.snapshot) return;
          const std::scoped_lock lock(mutex_);
          if (--parts_left[of] == 0) forget(of);
        });
      },
      is_remote(bricks_.field().files) ? 1 : 4);
  TW_TRY(read);
  return Result<Result<>>(tl::in_place, verdict);
}

// Reads go on side by side while together they would fill no more than half of the cache.
Result<Result<SharedSlab>> Source::slab_of(SlabKey key, const std::set<SlabKey>& wanted) {
  std::unique_lock lock(mutex_);
  std::vector<SlabKey> keys;
  std::size_t bytes = 0;
  const std::size_t scratch = dataset_.scratch_bytes(key);
  for (;; was_read_.wait(lock)) {
    if (const auto found = by_key_.find(key); found != by_key_.end()) {
      by_age_.splice(by_age_.end(), by_age_, found->second);
      return Result<Result<SharedSlab>>(tl::in_place, found->second->second);
    }
    if (being_read_.contains(key)) continue;
    keys = worth_reading_with(key, wanted);
    bytes = keys.size() * field::Slabs(bricks_.field(), key).bytes();
    if (being_read_.empty() ||
        (bytes_being_read_ + bytes <= bytes_max_ / 2 && scratch_bytes_ + scratch <= all_scratch_bytes_max))
      break;
  }
  bytes_being_read_ += bytes;
  scratch_bytes_ += scratch;
  // Even if memory runs out, nobody is left waiting.
  const std::shared_ptr<void> turn(nullptr, [&](void*) {
    if (!lock) lock.lock();
    for (const SlabKey each : keys) being_read_.erase(each);
    bytes_being_read_ -= bytes;
    scratch_bytes_ -= scratch;
    was_read_.notify_all();
  });
  being_read_.insert(keys.begin(), keys.end());
  lock.unlock();
  const auto read = dataset_.read_each(*objects_, keys, pages_);
  lock.lock();
  TW_TRY(read);
  for (std::size_t k = keys.size(); k-- > 0;)
    if ((*read)[k]) keep(keys[k], *(*read)[k]);
  return Result<Result<SharedSlab>>(tl::in_place, read->front());
}

// Of the member's slabs that are decoded anyway, as many as half fill the cache: `key`, and those that the
// brick wants next. Then the nearest, up to their variable's share of that half.
std::vector<SlabKey> Source::worth_reading_with(SlabKey key, const std::set<SlabKey>& wanted) const {
  const field::Description& field = bricks_.field();
  const field::Slabs slabs(field, key);
  const auto snapshots =
      static_cast<std::uint32_t>(std::max<std::uint64_t>(bytes_max_ / 2 / field.snapshot_bytes(), 1));
  const std::uint32_t first = key.snapshot - (key.snapshot - slabs.inflated_together()[0]) % snapshots;
  std::vector<SlabKey> keys = slabs.together();
  std::erase_if(keys, [&](SlabKey other) {
    return other.member != key.member || other.snapshot - first >= snapshots || by_key_.contains(other) ||
           being_read_.contains(other);
  });
  const auto is_next = [&](SlabKey other) { return other >= key && wanted.contains(other); };
  std::ranges::sort(keys, {}, [&](SlabKey other) {
    return std::tuple(!is_next(other), std::abs(std::int64_t{other.slab} - key.slab), other);
  });
  const std::size_t room = bytes_max_ / 2 / slabs.bytes();
  const std::size_t share = std::uint64_t{slabs.count()} * (bytes_max_ / 2) / field.snapshot_bytes();
  const auto count =
      std::clamp<std::size_t>(std::ranges::count_if(keys, is_next), std::min(share, room), room);
  keys.resize(std::clamp<std::size_t>(count, 1, keys.size()));
  return keys;
}

void Source::keep(SlabKey key, SharedSlab slab) {
  if (by_key_.contains(key)) return;
  bytes_ += slab->bytes;
  by_key_[key] = by_age_.emplace(by_age_.end(), key, std::move(slab));
  while (bytes_ > bytes_max_ && by_age_.size() > 1) forget(by_age_.front().first);
}

void Source::forget(SlabKey key) {
  if (const auto kept = by_key_.extract(key)) {
    bytes_ -= kept.mapped()->second->bytes;
    by_age_.erase(kept.mapped());
  }
}

}  // namespace tidewright::dataset

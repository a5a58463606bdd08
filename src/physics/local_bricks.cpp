#include "physics/local_bricks.hpp"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "dataset/parallel.hpp"
#include "field/rings/ring_parts.hpp"

namespace tidewright::physics {
namespace {

// The one that spans most slabs, so that few bricks need each slab. Of equals, the longest.
int axis_to_halve(const field::Index& cells, const field::Description& field) {
  const field::Files& files = field.files;
  const auto worth = [&](int a) {
    return std::pair(
        files.layouts.empty() ? 0 : (cells[a] - 1) / sizes_on_grid(field, files.layouts.front()).slab[a],
        cells[a]);
  };
  return field.vertical.needs_whole_columns() ? std::ranges::max({0, 1}, {}, worth)
                                              : std::ranges::max({0, 1, 2}, {}, worth);
}

// A nested chunk of HEALPix is a diamond, which several rows of bricks need.
std::size_t slab_bytes_for(const field::Description& field, std::size_t brick_bytes) {
  return field.rings && field.rings->is_nested ? brick_bytes : brick_bytes / 4;
}

std::size_t room_for_one(const field::Bricks& bricks) {
  return 64 * divide_up(bricks.floats_max() * sizeof(float), 64);
}

}  // namespace

LocalBricks::LocalBricks(const field::Bricks& bricks, std::size_t memory_bytes, std::size_t threads)
    : bricks_(bricks),
      source_(bricks, slab_bytes_for(bricks.field(), memory_bytes), threads),
      bricks_max_(std::max<std::size_t>(memory_bytes / sizeof(float) / bricks.floats_max(), 4)),
      threads_(threads) {
  map_memory();  // before workers have taken all descriptors, or it could not be shared with them
}

void LocalBricks::map_memory() {
  memory_ = SharedMemory::create(bricks_max_ * room_for_one(bricks_));
  bytes_used_ = 0;
  bytes_populated_ = SharedMemory::huge_page_bytes;  // a small run should not wait for a huge page
}

std::shared_ptr<float> LocalBricks::make_room(Loading& loading) {
  const auto spare = std::ranges::find(dropped_, 1, &std::shared_ptr<float>::use_count);
  if (spare != dropped_.end()) {
    std::shared_ptr<float> values = std::move(*spare);
    dropped_.erase(spare);
    return values;
  }
  const std::size_t bytes = room_for_one(bricks_);
  if (bytes_used_ + bytes > memory_->size()) map_memory();
  auto* const values = reinterpret_cast<float*>(memory_->data() + bytes_used_);
  for (bytes_used_ += bytes; bytes_populated_ < bytes_used_;
       bytes_populated_ += SharedMemory::huge_page_bytes)
    loading.fresh_pages.push_back(bytes_populated_);
  loading.memory = memory_;
  return {values, [memory = memory_](float*) {}};
}

void LocalBricks::drop(std::list<Entry>::iterator entry) {
  dropped_.push_front(std::move(entry->values));
  by_key_.erase(entry->key);
  by_use_.erase(entry);
}

LocalBricks::Entry LocalBricks::entry_for(field::BrickKey key) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    by_use_.splice(by_use_.begin(), by_use_, found->second);
  } else {
    if (by_use_.size() == bricks_max_) drop(std::prev(by_use_.end()));
    const auto loading = std::make_shared<Loading>();
    by_use_.push_front({key, make_room(*loading), loading});
    by_key_[key] = by_use_.begin();
  }
  return by_use_.front();
}

bool LocalBricks::has_all_but(field::BrickKey key) {
  const std::scoped_lock lock(mutex_);
  for (field::BrickIndex brick = bricks_.count(); brick-- > 0;) {
    const auto found = by_key_.find({key.member, key.snapshot, brick});
    if (brick != key.brick && (found == by_key_.end() || !found->second->loading->is_done)) return false;
  }
  return true;
}

void LocalBricks::load(const Entry& entry) {
  Loading& loading = *entry.loading;
  std::call_once(loading.once, [&] {
    dataset::in_parallel(
        loading.fresh_pages.size(), threads_,
        [&](std::size_t i) { loading.memory->populate_huge_page(loading.fresh_pages[i]); }, 2);
    loading.outcome = source_.fill(entry.key, entry.values.get(), has_all_but(entry.key));
    loading.is_done = true;
  });
}

Result<field::BrickValues> LocalBricks::get(field::BrickKey key) {
  const Entry entry = entry_for(key);
  Loading& loading = *entry.loading;
  if (loading.has_begun.exchange(true) && !loading.is_done && key.brick < bricks_.count()) {
    for (auto later = std::ranges::find(ahead_, key.snapshot); later != ahead_.end() && !loading.is_done;
         ++later) {
      // An error is kept, for whoever comes to need that brick.
      if (const Entry other = entry_for({key.member, *later, key.brick});
          !other.loading->has_begun.exchange(true))
        load(other);
    }
  }
  if (!loading.is_done && key.brick < bricks_.count() && pair_ &&
      std::ranges::count(*pair_, key.snapshot) == 1) {
    const std::array both{entry, entry_for({key.member, (*pair_)[key.snapshot == (*pair_)[0]], key.brick})};
    dataset::in_parallel(
        both.size(), both.size(), [&](std::size_t i) { load(both[i]); }, 1);
  }
  load(entry);
  TW_TRY(loading.outcome);
  return entry.values;
}

bool LocalBricks::has(field::BrickKey key) {
  const std::scoped_lock lock(mutex_);
  return by_key_.contains(key);
}

void LocalBricks::keep_only(std::uint32_t member, std::array<std::uint32_t, 2> snapshots) {
  const std::scoped_lock lock(mutex_);
  for (auto entry = by_use_.begin(); entry != by_use_.end();) {
    const auto current = entry++;
    if (current->key.member != member || std::ranges::count(snapshots, current->key.snapshot) == 0)
      drop(current);
  }
}

field::BrickShape local_shape(const field::Description& field, double dt, std::uint64_t particles) {
  // Small bricks spare a few particles the making of a whole field, and large ones keep the batches of
  // a crowd full. Files are read in large chunks, whatever part is wanted, so their bricks are large.
  const std::int32_t side = particles < 30 ? 8 : particles < 500 ? 16 : particles < 2000 ? 32 : 128;
  field::BrickShape shape{.cells = field.axes[2].cells() == 0 ? field::Index{8 * side, 4 * side, 1}
                                                              : field::Index{side, side, side}};
  if (field.flow == field::Flow::files) {
    for (int a = 0; a < 3; ++a) shape.cells[a] = std::max(field.axes[a].cells(), 1);
    const auto bytes = [&] {
      return 4 * field.values_in_column(shape.cells[2]) * shape.cells[0] * shape.cells[1];
    };
    // A few particles are spared the slabs that they are not near.
    const auto is_wasteful = [&] {
      const int axis = axis_to_halve(shape.cells, field);
      if (particles >= 30 || field.files.layouts.empty() || bytes() <= MiB) return false;
      const field::PieceSizes sizes = sizes_on_grid(field, field.files.layouts.front());
      return shape.cells[axis] > 2 * std::int64_t{sizes.slab[axis]} * sizes.piece_slabs[axis];
    };
    while (bytes() > local_brick_bytes_max || is_wasteful()) {
      std::int32_t& cut = shape.cells[axis_to_halve(shape.cells, field)];
      cut = (cut + 1) / 2;
    }
  }
  for (int a = 0; a < 3; ++a) {
    shape.halo[a] = static_cast<std::int32_t>(std::fmin(std::ceil(field.speed_max[a] * std::abs(dt)), 3));
  }
  return shape;
}

}  // namespace tidewright::physics

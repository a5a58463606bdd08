#include "supply/shelf.hpp"

#include <algorithm>

#include "dataset/formula/flows.hpp"

#include "base/at_work.hpp"
#include "supply/kept_parts.hpp"
#include "supply/range_broker.hpp"
#include "supply/read_window.hpp"

namespace tidewright::supply {
namespace {

constexpr std::size_t bricks_noted_max = 256;

// For one read of a shelf, on any of its threads.
class CountingObjects final : public platform::Objects {
 public:
  CountingObjects(Shelf& shelf, Headway& headway, std::optional<field::SlabKey> first = {})
      : shelf_(shelf), objects_(shelf.objects), headway_(headway), read_(shelf.line), relayed_for_(first) {}

  std::size_t ranges_at_once(const std::string& path) override {
    return platform::is_url(path) ? read_.ranges_at_once() : 1;
  }
  Result<std::optional<platform::Object>> stat(const std::string& path) override {
    return watched([&] { return objects_.stat(path); });
  }
  Result<std::vector<platform::Object>> list(const std::string& prefix) override {
    return watched([&] { return objects_.list(prefix); });
  }
  Result<platform::Globbed> glob(const std::string& pattern) override {
    return watched([&] { return objects_.glob(pattern); });
  }
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    // A repair is kept only if it equals what was confirmed, so it may use a wind that has been restored.
    if (object.sighting && !object.checksums && shelf_.is_repair && AtWork::is_repair(shelf_.id)) {
      platform::Object restored = object;
      restored.sighting.reset();
      return read(restored, offset, to);
    }
    const platform::Instant began = shelf_.clock.now();
    RangeBroker broker(shelf_, object, relayed_for_);
    const Result<std::size_t> fetched =
        watched([&] { return objects_.read_through_cache(object, offset, to, shelf_.pass); });
    const std::lock_guard lock(mutex_);
    is_second_hand_ |= broker.relayed_bytes() > 0;
    TW_TRY(fetched);
    shelf_.source_bytes_read += *fetched - std::min(*fetched, broker.relayed_bytes());
    used_.try_emplace(object.path, object);
    if (*fetched > 0) {
      const double streams = ReadWindow::streams_for(*fetched, shelf_.clock.now() - began);
      headway_.streams = std::min(streams, headway_.streams.value_or(streams));
    }
    is_second_hand_ |= *fetched < to.size();
    if (*fetched < to.size()) shelf_.line.note_cached();
    return {};
  }

  // Damage must not stay in the disk cache, and fails a job only if this node finds it at the source.
  auto without_cached_damage(const auto& read_all) {
    for (bool is_first = true;; is_first = false) {
      auto result = read_all();
      if (result || result.error().kind == Error::Kind::unavailable) return result;
      for (const auto& [path, object] : used_) objects_.distrust(object);
      if (!is_first || !is_second_hand_) return result;
      relayed_for_.reset();
    }
  }

 private:
  template <class Call>
  std::invoke_result_t<Call> watched(const Call& call) {
    const platform::Pulse pulse(headway_.pulse);
    ++headway_.calls;
    auto result = call();
    --headway_.calls;
    if (result) platform::Pulse::beat();
    return result;
  }

  Shelf& shelf_;
  platform::Objects& objects_;
  Headway& headway_;
  StoreLine::Read read_;
  std::optional<field::SlabKey> relayed_for_;
  std::mutex mutex_;
  std::map<std::string, platform::Object> used_;
  bool is_second_hand_ = false;  // some bytes came from the disk cache, or from another node
};

Result<> read_directly(Shelf& shelf, field::BrickKey key, float* values) {
  const std::vector<field::Part> parts = field::parts_of(shelf.bricks, key);
  std::vector<field::SlabKey> keys(parts.size());
  std::ranges::transform(parts, keys.begin(), &field::Part::slab);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  dataset::Pages pages;
  Headway headway;
  const auto slabs = shelf.read(keys, pages, headway);
  TW_TRY(slabs);
  for (const field::Part& part : parts) {
    const Result<field::SharedSlab>& slab =
        (*slabs)[std::ranges::lower_bound(keys, part.slab) - keys.begin()];
    TW_TRY(slab);
    field::fill_part(shelf.bricks, key.brick, part, **slab, values);
  }
  return {};
}

Result<> await_fetch(const std::shared_ptr<Shelf>& shelf, field::BrickKey key,
                     const std::shared_ptr<Slot>& slot) {
  // The fetch that it joins may be given up.
  while (!slot->fetched) {
    const auto waiter = std::make_shared<Waiter>();
    const auto request = [=] {
      shelf->fetch ? shelf->fetch(key, slot, waiter) : waiter->wake(job_stopped());
    };
    if (!shelf->await_loop(request, waiter->done)) return job_stopped();
    TW_TRY(waiter->result);
  }
  return {};
}

}  // namespace

Result<dataset::JudgedSlabs> Shelf::read(std::span<const field::SlabKey> slabs, dataset::Pages& pages,
                                         Headway& headway) {
  const AtWork at_work(id);
  CountingObjects counting(*this, headway, slabs.empty() ? std::nullopt : std::optional(slabs.front()));
  Result<dataset::JudgedSlabs> read;
  std::ignore = counting.without_cached_damage([&]() -> Result<> {
    read = dataset->read_each(counting, slabs, pages);
    TW_TRY(read);
    for (const Result<field::SharedSlab>& slab : *read) TW_TRY(slab);
    return {};
  });
  TW_TRY(read);
  for (const Result<field::SharedSlab>& slab : *read) bytes_loaded += slab ? (*slab)->bytes : 0;
  return read;
}

Result<dataset::GridTables> Shelf::read_grid_tables(Headway& headway) {
  const AtWork at_work(id);
  CountingObjects counting(*this, headway);
  return counting.without_cached_damage([&] { return dataset::read_grid_tables(counting, field()); });
}

bool Shelf::finish(field::BrickKey key, Slot& slot) const {
  bool is_first = false;
  std::call_once(slot.finishing, [&] {
    if (!dataset)
      dataset::generate_brick(bricks, key, slot.room());
    else if (slot.parts)
      slot.parts->weave(bricks, key.brick, slot.room());
    else
      field::interleave_wind(bricks, key.brick, slot.room());
    slot.parts.reset();
    slot.is_finished = is_first = true;
  });
  return is_first;
}

bool Lease::ready() const { return !pin_->shelf->dataset || pin_->slot->fetched || pin_->is_given_up; }

void Lease::note_awaited() const { pin_->is_awaited = true; }

Result<field::BrickValues> Provider::get(field::BrickKey key) {
  Shelf& shelf = *shelf_;
  std::shared_ptr<Slot> slot = shelf.cache->claim(shelf.id, key);
  if (!slot) return job_stopped();
  if (shelf.dataset && bricks_read_.size() < bricks_noted_max && std::ranges::count(bricks_read_, key) == 0)
    bricks_read_.push_back(key);

  if (shelf.dataset && !slot->fetched) {
    // Without a loop to wait for, we read for ourselves, and must not write where a fetch does.
    if (!shelf.await_loop && !slot->pin.expired())
      slot = std::make_shared<Slot>(nullptr, shelf.brick_bytes());
    const platform::Instant began = shelf.clock.now();
    const Result<> got =
        shelf.await_loop ? await_fetch(shelf_, key, slot) : read_directly(shelf, key, slot->room());
    time_loading_ += shelf.clock.now() - began;
    has_failed_ |= !got;
    TW_TRY(got);
    slot->fetched = true;
  }

  if (!slot->is_finished) {
    const platform::Instant began = shelf.clock.now();
    if (shelf.finish(key, *slot) && !shelf.dataset) {
      const std::size_t bytes =
          shelf.bricks.start_of(shelf.field().variables.size(), shelf.bricks.box(key.brick)) * sizeof(float);
      bytes_generated_ += bytes;
      shelf.bytes_loaded += bytes;
    }
    time_loading_ += shelf.clock.now() - began;
  }
  return field::BrickValues(slot, slot->room());
}

}  // namespace tidewright::supply

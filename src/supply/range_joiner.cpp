#include "supply/range_joiner.hpp"

#include <algorithm>
#include <bit>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

constexpr platform::Duration tick = 500ms;
// This node may be alone in being cut off from the store. Askers must know before their reads count as hung.
constexpr int still_ticks_max = 8;
constexpr int idle_ticks_max = 60;
constexpr std::size_t waiting_max = 2048, regions_max = 4096, kept_max = 4096;

class Meter final : public platform::Broker {
 public:
  explicit Meter(StoreLine& line) : line_(line) {}

  Result<bool> supply(std::uint64_t, std::span<std::byte>) override { return false; }
  void note(const platform::Toll& toll) override {
    line_.note(toll);
    platform::Pulse::beat();
  }

 private:
  StoreLine& line_;
};

// The first that ends beyond `offset`.
auto extent_from(auto& extents, std::uint64_t offset) {
  const auto next = extents.upper_bound(offset);
  return next != extents.begin() && std::prev(next)->second.end > offset ? std::prev(next) : next;
}

}  // namespace

RangeJoiner::RangeJoiner(platform::Platform platform, RangeAskers& askers)
    : platform_(platform), askers_(askers), ticker_(platform.clock.alarm([this] { on_tick(); })) {}

void RangeJoiner::on_ask(platform::Peer from, const RangeAsk& ask, const std::shared_ptr<Shelf>& shelf) {
  Job& job = jobs_.try_emplace(ask.job, Job{shelf}).first->second;
  const auto region_of = [&](const RangeAsk::Range& range) -> std::shared_ptr<Region> {
    if (job.still_ticks >= still_ticks_max || job.waiting.size() >= waiting_max ||
        job.regions.size() >= regions_max)
      return nullptr;
    const std::uint64_t first = range.offset / region_bytes * region_bytes;
    std::shared_ptr<Region>& region = job.regions[{ask.object.path, first}];
    if (!region) region = std::make_shared<Region>(Region{ask.object, first});
    region->idle_ticks = 0;
    return region->object == ask.object ? region : nullptr;
  };
  for (const RangeAsk::Range& range : ask.ranges) {
    if (Waiting waiting{from, range, region_of(range)}; !waiting.region)
      askers_.answer(from, range.ticket, {});
    else if (!serve(waiting))
      job.waiting.push_back(std::move(waiting));
  }
  begin_requests(job);
  if (!ticker_->is_set()) ticker_->set(tick);
}

void RangeJoiner::close(JobId id) {
  if (auto job = jobs_.extract(id)) refuse_where(job.mapped(), [](const Waiting&) { return true; });
  drop_where([&](const Kept& kept, const Extent&) { return kept.job == id; });
}

// False if some of its bytes are not here.
bool RangeJoiner::serve(const Waiting& waiting) {
  const auto [ticket, first, bytes] = waiting.range;
  auto& extents = waiting.region->extents;
  std::vector<SharedView> pieces;
  auto next = extent_from(extents, first);
  for (std::uint64_t at = first; at < first + bytes; at = next++->second.end) {
    if (next == extents.end() || next->first > at || next->second.bytes.size() == 0) return false;
    const SharedView& all = next->second.bytes;
    pieces.push_back(
        all.keep(all.view().subspan(at - next->first, std::min(next->second.end, first + bytes) - at)));
  }
  next = extent_from(extents, first);
  for (const SharedView& piece : pieces) next++->second.bytes_served += first > 0 ? piece.size() : 0;
  askers_.answer(waiting.asker, ticket, std::move(pieces));
  return true;
}

void RangeJoiner::begin_requests(Job& job) {
  const StoreGauge gauge = job.shelf->line.gauge();
  // A few askers may have taken a stall for a limit. The others would then read the rest of a block
  // themselves.
  const std::uint64_t worth = gauge.limits_requests(platform_.clock.now()) ? gauge.request_bytes() : 0;
  const std::uint64_t block_bytes =
      std::bit_floor(std::max<std::uint64_t>(std::min({worth, bytes_max_ / 8, region_bytes}), 1));
  for (const Waiting& waiting : job.waiting) {
    if (job.requests >= gauge.window() || (job.requests > 0 && reading_bytes_ >= bytes_max_ / 2)) break;
    begin_request(job, waiting, block_bytes);
  }
}

// For the first part of the range that is neither here nor on its way, if there is one. What was dropped is
// read again only as it is asked for, so a node that is short of memory reads twice at worst.
void RangeJoiner::begin_request(Job& job, const Waiting& waiting, std::uint64_t block_bytes) {
  Region& region = *waiting.region;
  auto& extents = region.extents;
  const auto is_dropped = [](const Extent& extent) {
    return !extent.is_being_read && extent.bytes.size() == 0;
  };
  std::uint64_t first = waiting.range.offset, end = first + waiting.range.bytes;
  auto next = extent_from(extents, first);
  for (; first < end && next != extents.end() && next->first <= first && !is_dropped(next->second); ++next)
    first = next->second.end;
  if (first >= end) return;

  if (next != extents.end() && next->first <= first) {
    const std::uint64_t its_end = next->second.end;
    end = std::min(end, its_end);
    next->second.end = first;
    if (end < its_end) extents[end] = {its_end, false};
  } else {
    first = std::max(first / block_bytes * block_bytes,
                     next == extents.begin() ? 0 : std::prev(next)->second.end);
    end = std::min({(end + block_bytes - 1) / block_bytes * block_bytes, region.object.bytes,
                    next == extents.end() ? UINT64_MAX : next->first});
  }
  extents[first] = {end};
  reading_bytes_ += end - first;
  ++job.requests;

  const auto brought = std::make_shared<SharedView>();
  auto read = [brought, first, size = end - first, shelf = job.shelf, pulse = job.pulse,
               object = region.object] {
    const auto bytes = std::make_shared_for_overwrite<std::byte[]>(size);
    const platform::Pulse beating(*pulse);
    Meter meter(shelf->line);
    if (!shelf->objects.read(object, first, {bytes.get(), size})) return;
    shelf->source_bytes_read += size;
    *brought = SharedView(bytes, {bytes.get(), size});
  };
  platform_.background.run(std::move(read), [this, brought, shelf = job.shelf, alive = std::weak_ptr(alive_),
                                             place = Kept{job.shelf->id, waiting.region, first}] {
    if (!alive.expired()) finish_request(*shelf, place, std::move(*brought));
  });
}

// An error is not passed on: a node fails or pauses a job only for what it has seen itself.
void RangeJoiner::finish_request(const Shelf& shelf, const Kept& place, SharedView bytes) {
  Extent& extent = place.region->extents.at(place.first);
  extent.is_being_read = false;
  reading_bytes_ -= extent.end - place.first;
  const auto found = jobs_.find(shelf.id);
  if (found == jobs_.end() || found->second.shelf.get() != &shelf) return;
  Job& job = found->second;
  --job.requests;
  if (bytes.size() == 0) {
    refuse_where(job, [&](const Waiting& waiting) { return waiting.region == place.region; });
  } else {
    kept_bytes_ += bytes.size();
    extent.bytes = std::move(bytes);
    kept_.push_back(place);
    job.waiting.remove_if(
        [&](const Waiting& waiting) { return waiting.region == place.region && serve(waiting); });
  }
  drop_where([&](const Kept& kept, const Extent& its) {
    const bool is_short = this->bytes() > bytes_max_ || kept_.size() > kept_max;
    if (!is_short && its.bytes_served < its.bytes.size()) return false;
    const std::list<Waiting>& all = jobs_.at(kept.job).waiting;
    const auto needy = std::ranges::find_if(all, [&](const Waiting& waiting) {
      const auto [ticket, offset, size] = waiting.range;
      return waiting.region == kept.region && offset < its.end && offset + size > kept.first;
    });
    // The oldest range always keeps what it has, or one that needs two requests might never have both.
    return needy == all.end() || (is_short && needy != all.begin());
  });
  begin_requests(job);
}

void RangeJoiner::refuse_where(Job& job, const std::function<bool(const Waiting&)>& condition) {
  job.waiting.remove_if([&](const Waiting& waiting) {
    if (!condition(waiting)) return false;
    askers_.answer(waiting.asker, waiting.range.ticket, {});
    return true;
  });
}

void RangeJoiner::drop_where(const std::function<bool(const Kept&, const Extent&)>& condition) {
  for (auto kept = kept_.begin(); kept != kept_.end();) {
    Extent& extent = kept->region->extents.at(kept->first);
    if (!condition(*kept, extent)) {
      ++kept;
      continue;
    }
    kept_bytes_ -= std::exchange(extent.bytes, {}).size();
    kept = kept_.erase(kept);
  }
}

void RangeJoiner::on_tick() {
  std::map<platform::Peer, RangesHeld> held;
  for (auto& [id, job] : jobs_) {
    const bool is_still = job.pulse->exchange(0) == 0 && job.requests > 0;
    job.still_ticks = is_still ? job.still_ticks + 1 : 0;
    if (job.still_ticks == still_ticks_max) refuse_where(job, [](const Waiting&) { return true; });
    for (auto& [name, region] : job.regions) ++region->idle_ticks;
    for (const Waiting& waiting : job.waiting) {
      held[waiting.asker].ranges.push_back(waiting.range.ticket);
      waiting.region->idle_ticks = 0;
    }
  }
  for (auto& [asker, its] : held) askers_.reassure(asker, std::move(its));
  drop_where([](const Kept& kept, const Extent&) { return kept.region->idle_ticks > idle_ticks_max; });
  for (auto& [id, job] : jobs_) {
    // One that has no bytes, requests or ranges makes way sooner if there are many.
    const int ticks_max = 2 * job.regions.size() > regions_max ? 1 : idle_ticks_max;
    std::erase_if(job.regions, [&](const auto& entry) {
      return entry.second->idle_ticks > ticks_max && entry.second.use_count() == 1;
    });
  }
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.regions.empty(); });
  if (!jobs_.empty()) ticker_->set(tick);
}

}  // namespace tidewright::supply

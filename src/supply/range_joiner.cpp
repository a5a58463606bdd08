#include "supply/range_joiner.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

constexpr platform::Duration look_period = 10ms, tick = 500ms;
// This node may be alone in being cut off from the store. Askers must know before their reads count as hung.
constexpr int still_ticks_max = 8;
constexpr std::size_t waiting_ranges_max = 4096;

class Meter final : public platform::Broker {
 public:
  explicit Meter(StoreLine& line) : line_(line) {}

  bool supply(std::uint64_t, std::span<std::byte>) override { return false; }
  void note(const platform::Toll& toll) override {
    line_.note(toll);
    platform::Pulse::beat();
  }

 private:
  StoreLine& line_;
};

bool makes_sense(const RangeAsk& ask, const RangeAsk::Range& range) {
  return range.bytes > 0 && range.bytes <= relayed_bytes_max && range.offset <= ask.object.bytes &&
         range.bytes <= ask.object.bytes - range.offset;
}

}  // namespace

RangeJoiner::RangeJoiner(platform::Platform platform, std::size_t bytes_max, Askers& askers)
    : platform_(platform),
      bytes_max_(bytes_max),
      askers_(askers),
      alarm_(platform.clock.alarm([this] { work(); })),
      ticker_(platform.clock.alarm([this] { on_tick(); })) {}

void RangeJoiner::on_ask(platform::Peer from, RangeAsk ask, const std::shared_ptr<Shelf>& shelf) {
  Job* job = nullptr;
  if (shelf && belongs_to(ask.object, shelf->field().files, ask.file))
    job = &jobs_.try_emplace(ask.job, Job{shelf}).first->second;
  for (const RangeAsk::Range& range : ask.ranges) {
    if (job == nullptr || job->still_ticks >= still_ticks_max || waiting_ranges_ >= waiting_ranges_max ||
        !makes_sense(ask, range)) {
      askers_.answer(from, range.ticket, {});
      continue;
    }
    const std::uint64_t number = range.offset / joined_region_bytes;
    auto region = std::ranges::find_if(
        job->regions, [&](const Region& its) { return its.number == number && its.object == ask.object; });
    if (region == job->regions.end()) region = job->regions.insert(region, {ask.object, number});
    region->ranges.push_back({from, range, platform_.clock.now()});
    ++waiting_ranges_;
  }
  if (!alarm_->is_set()) alarm_->set(look_period);
  if (!ticker_->is_set()) ticker_->set(tick);
}

void RangeJoiner::close(JobId id) {
  if (auto job = jobs_.extract(id)) refuse_all(job.mapped());
}

void RangeJoiner::work() {
  for (auto& [id, job] : jobs_)
    while (begin_request(job)) continue;
  if (waiting_ranges_ > 0 && !alarm_->is_set()) alarm_->set(look_period);
}

// For the range that has waited longest, and all that can be reached from it over gaps that are worth reading.
bool RangeJoiner::begin_request(Job& job) {
  const StoreGauge gauge = job.shelf->line.gauge();
  if (job.regions.empty() || job.requests.size() >= gauge.window() ||
      (!job.requests.empty() && reading_bytes_ >= bytes_max_))
    return false;
  const auto region =
      std::ranges::min_element(job.regions, {}, [](const Region& its) { return its.ranges.front().since; });
  const Waiting oldest = region->ranges.front();
  if (platform_.clock.now() - oldest.since < gauge.gathering()) return false;

  std::vector<std::pair<std::uint64_t, std::uint64_t>> spans;
  for (const Waiting& each : region->ranges)
    spans.emplace_back(each.range.offset, each.range.offset + each.range.bytes);
  std::ranges::sort(spans);
  auto [first, end] = spans.front();
  for (const auto& [its_first, its_end] : spans) {
    if (its_first > end + gauge.request_bytes()) {
      if (its_first > oldest.range.offset) break;
      first = its_first;
    }
    end = std::max(end, its_end);
  }
  const auto request = std::make_shared<Request>(Request{.first = first, .end = end});
  const auto is_inside = [&](const Waiting& each) {
    return each.range.offset >= request->first && each.range.offset < request->end;
  };
  std::ranges::copy_if(region->ranges, std::back_inserter(request->ranges), is_inside);
  waiting_ranges_ -= std::erase_if(region->ranges, is_inside);
  reading_bytes_ += end - first;
  job.requests.push_back(request);

  auto read = [request, shelf = job.shelf, pulse = job.pulse, object = region->object] {
    const std::size_t size = request->end - request->first;
    const auto bytes = std::make_shared_for_overwrite<std::byte[]>(size);
    const platform::Pulse beating(*pulse);
    Meter meter(shelf->line);
    if (!shelf->objects.read(object, request->first, {bytes.get(), size})) return;
    shelf->source_bytes_read += size;
    request->bytes = SharedView(bytes, {bytes.get(), size});
  };
  platform_.background.run(std::move(read), [this, request, shelf = job.shelf, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) finish_request(*shelf, request);
  });
  if (region->ranges.empty()) job.regions.erase(region);
  return true;
}

// An error is not passed on: a node fails or pauses a job only for what it has seen itself.
void RangeJoiner::finish_request(const Shelf& shelf, const std::shared_ptr<Request>& request) {
  reading_bytes_ -= request->end - request->first;
  if (const auto job = jobs_.find(shelf.id); job != jobs_.end()) job->second.requests.remove(request);
  const SharedView all = std::move(request->bytes);
  for (const auto& [asker, range, since] : std::exchange(request->ranges, {}))
    askers_.answer(asker, range.ticket,
                   all.size() == 0 ? all : all.keep(all.view().subspan(range.offset - request->first, range.bytes)));
  work();
}

void RangeJoiner::refuse_all(Job& job) {
  const auto refuse = [this](std::vector<Waiting>& ranges) {
    for (const Waiting& each : std::exchange(ranges, {})) askers_.answer(each.asker, each.range.ticket, {});
  };
  for (Region& region : std::exchange(job.regions, {})) {
    waiting_ranges_ -= region.ranges.size();
    refuse(region.ranges);
  }
  for (const std::shared_ptr<Request>& request : job.requests) refuse(request->ranges);
}

void RangeJoiner::on_tick() {
  std::map<platform::Peer, RangesHeld> held;
  const auto list = [&](const std::vector<Waiting>& ranges) {
    for (const Waiting& each : ranges) held[each.asker].ranges.push_back(each.range.ticket);
  };
  for (auto& [id, job] : jobs_) {
    const bool is_still = job.pulse->exchange(0) == 0 && !job.requests.empty();
    job.still_ticks = is_still ? job.still_ticks + 1 : 0;
    if (job.still_ticks == still_ticks_max) refuse_all(job);
    for (const Region& region : job.regions) list(region.ranges);
    for (const std::shared_ptr<Request>& request : job.requests) list(request->ranges);
  }
  for (auto& [asker, its] : held) askers_.reassure(asker, std::move(its));
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.regions.empty() && entry.second.requests.empty(); });
  if (!jobs_.empty()) ticker_->set(tick);
}

}  // namespace tidewright::supply

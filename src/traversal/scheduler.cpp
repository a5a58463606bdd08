#include "traversal/scheduler.hpp"

#include <algorithm>

namespace tidewright::traversal {
namespace {

// A node that finds itself waiting for wind reads further ahead.
constexpr std::uint32_t windows_ahead_min = 2, windows_ahead_max = 6;
constexpr std::size_t visits_max = 64;
// A task copies its particles several times, which is quick while they stay in the processor's cache.
constexpr std::size_t task_bytes_max = MiB;
constexpr std::size_t queues_surveyed_per_task = 16, tasks_per_survey_max = 8;  // for each thread
constexpr std::chrono::milliseconds survey_life{2}, weighing_life{5};
constexpr std::size_t held_queues_max = 256, passed_queues_max = 16;
// A node with more wind than this in use is held to a lead over the oldest particles nearby, and reads no
// further ahead. Stragglers would otherwise need as much again, and be stepped a few at a time.
constexpr std::size_t unfelt_wind_bytes = 64 * MiB;
// A long lead rides out the stalls of other machines, but the wind that it keeps must be paid for in fresh
// memory. That is paid once, so the allowance grows with the wind that a job has loaded, until has_room()
// ends it.
constexpr std::size_t loaded_bytes_per_fresh_byte = 8;
constexpr std::size_t heavy_wind_bytes_min = 256 * MiB, heavy_wind_bytes_per_thread = 96 * MiB;
constexpr std::uint32_t lead_windows_max = 24, heavy_lead_windows_max = 3;
constexpr std::uint32_t straggling_windows = 6;       // behind where the rear has been
constexpr std::uint32_t shared_lead_windows_max = 2;  // a node that waits leaves its core to the one behind
constexpr double whole_crowd_share = 0.7;             // a thief that wants this much of a crowd gets it all
constexpr double stragglers_share_max = 0.25;         // of a mean node's particles
// Where very many nodes share cores, visits and letters are tiny, and one that waits leaves its core to
// others.
constexpr std::uint32_t crowded_lead_windows_max = 1;

}  // namespace

Scheduler::Scheduler(const Kit& kit, supply::JobSupply& supply, const exchange::Exchange& exchange,
                     Costs& costs, bool shares_core, unsigned threads)
    : kit_(kit),
      supply_(supply),
      exchange_(exchange),
      costs_(costs),
      shares_core_(shares_core),
      threads_(threads),
      windows_ahead_(windows_ahead_min),
      strayed_from_(kit.bricks.count()) {}

std::map<std::uint32_t, std::uint32_t> Scheduler::oldest_windows() const {
  std::map<std::uint32_t, std::uint32_t> oldest;
  queues_.any_window([&](QueueKey key) {
    oldest.try_emplace(key.member, key.window);
    return oldest.size() == kit_.job->field.members;
  });
  for (const auto& [key, particles] : being_stepped_) job::lower(oldest, key.member, key.window);
  return oldest;
}

std::array<field::BrickKey, 2> Scheduler::bricks_of(QueueKey key) const {
  const auto [first, second] = kit_.windows.snapshots(key.window);
  return {{{key.member, first, key.brick}, {key.member, second, key.brick}}};
}

void Scheduler::advance_frontier() {
  auto frontier = surveyed_oldest_ = oldest_windows();
  for (const auto& [member, window] : frontier_) {
    if (frontier.contains(member)) continue;
    if (const auto nearby = exchange_.oldest_window_nearby(tag_of(member))) {
      frontier.emplace(member, *nearby);
      continue;
    }
    // Where particles hop, a node often has none for a moment. But readers wait for a node that stays behind.
    if (!kit_.from_files() && leg_limits_.contains(member) && frontier.empty() && frontier_.size() == 1) {
      frontier.emplace(member, window);
      continue;
    }
    live_.forget(member);
    supply_.set_oldest(member, std::nullopt);
  }
  for (auto& [member, window] : frontier) {
    window = std::min(window, exchange_.oldest_window_nearby(tag_of(member)).value_or(window));
    window = std::min(window, kit_.windows.count() - 1);
    if (const auto before = frontier_.find(member); before != frontier_.end() && before->second == window)
      continue;
    const std::uint32_t snapshot = kit_.windows.snapshots(window)[0];
    live_.forget_before(member, snapshot);
    supply_.set_oldest(member, snapshot);
  }
  frontier_ = std::move(frontier);
}

// Those that were released again after a fault are many windows behind. They come first, and soon catch up.
void Scheduler::find_rear() {
  Queues::WindowBytes windows = queues_.window_bytes();
  for (const auto& [key, particles] : being_stepped_)
    windows[{key.member, key.window}] += particles * kit_.particle_bytes;
  const double stragglers_max =
      kit_.from_files() ? stragglers_share_max *
                              static_cast<double>(kit_.job->trajectories_at_once() * kit_.particle_bytes) /
                              static_cast<double>(nodes_)
                        : 0;
  std::map<std::uint32_t, double> stragglers;
  own_rear_.clear();
  for (const auto& [at, bytes] : windows) {
    const auto [member, window] = at;
    stragglers[member] += static_cast<double>(bytes);
    if (stragglers[member] >= stragglers_max || window + straggling_windows >= furthest_rear_[member])
      own_rear_.insert(at);
  }
  rear_ = surveyed_oldest_;
  for (auto& [member, window] : rear_) {
    const std::optional<std::uint32_t> nearby = exchange_.oldest_window_nearby(tag_of(member));
    const auto own = own_rear_.find(member);
    window = own == own_rear_.end() ? nearby.value_or(window)
                                    : std::min(own->second, nearby.value_or(own->second));
    furthest_rear_[member] = std::max(furthest_rear_[member], window);
  }
}

double Scheduler::weight(QueueKey key) const {
  return kit_.from_files() ? horizon_.weight(key) / availability_ : 1;
}

void Scheduler::weigh_backlog(platform::Instant now) {
  if (!kit_.from_files() || (now - weighed_at_ < weighing_life && !is_empty())) return;
  weighed_at_ = now;
  horizon_.clear();
  for (auto queue = queues_.begin(); queue != queues_.end(); ++queue)
    horizon_.add(queue->first, work_ns(queue));
  for (const auto& [key, particles] : being_stepped_)
    horizon_.add(key, static_cast<double>(particles) * costs_.of(key.member, key.brick).visit_ns);
  for (const auto& [member, oldest] : surveyed_oldest_)
    horizon_.place(member, exchange_.mean_window_nearby(tag_of(member)));
  due_ns_ = horizon_.backlog_ns() / availability_;
}

// Part of the memory is kept back, so that the frontier's own bricks need not evict those that came early.
bool Scheduler::has_room() const { return 4 * live_.size() < 3 * supply_.bricks_max(); }

std::size_t Scheduler::live_wind_bytes() const {
  return kit_.from_files() ? live_.size() * kit_.brick_bytes() : 0;
}

std::uint32_t Scheduler::lead_max() const {
  if (shares_core_ && kit_.from_files()) return shared_lead_windows_max;
  if (live_wind_bytes() <= unfelt_wind_bytes) return kit_.windows.count();
  const std::size_t heavy_bytes = std::max(heavy_wind_bytes_min, threads_ * heavy_wind_bytes_per_thread) +
                                  supply_.counts().bytes_loaded / loaded_bytes_per_fresh_byte;
  return live_wind_bytes() > heavy_bytes ? heavy_lead_windows_max : lead_windows_max;
}

bool Scheduler::is_within_limit(QueueKey key) const {
  const auto limit = leg_limits_.find(key.member);
  return limit != leg_limits_.end() && kit_.leg_of_window(key.window) < limit->second;
}

bool Scheduler::waits_for_homes() const {
  return queues_.any_window([this](QueueKey key) { return !is_within_limit(key); });
}

bool Scheduler::owes_own_steps() const {
  return std::ranges::any_of(
      queues_, [this](const auto& entry) { return entry.first.stays_home && is_within_limit(entry.first); });
}

bool Scheduler::admit(QueueKey key, bool even_without_room) {
  if (!is_within_limit(key)) return false;
  if (key.window > rear_.at(key.member) + lead_max()) return false;
  if (sweeps()) return key.window <= frontier_.at(key.member) + stage_windows_;
  if (key.window > frontier_.at(key.member) + crowded_lead_windows_max && generates_on_shared_core() &&
      exchange_.routes().uses_gateways())
    return false;
  const auto bricks = bricks_of(key);
  const auto is_live = [&](field::BrickKey brick) { return live_.contains(brick); };
  if (!even_without_room && key.window > frontier_.at(key.member) && !has_room() &&
      !std::ranges::all_of(bricks, is_live))
    return false;
  for (const field::BrickKey brick : bricks) live_.insert(brick);
  return true;
}

bool Scheduler::hold(QueueKey key, Queue& queue) {
  if (queue.ready) return true;
  bool ready = true;
  for (std::size_t i = 0; i < queue.leases.size(); ++i) {
    std::optional<supply::Lease>& lease = queue.leases[i];
    if (!lease) lease = supply_.hold(bricks_of(key)[i], key.window - frontier_.at(key.member));
    if (lease) lease->note_awaited();
    ready &= lease && lease->ready();
  }
  return queue.ready = ready;
}

// False if there is no room.
bool Scheduler::fetch_early(field::BrickKey brick, std::uint32_t windows_ahead) {
  if (live_.contains(brick)) return true;
  if (!has_room() || 4 * fetching_.size() >= supply_.bricks_max()) return false;
  std::optional<supply::Lease> lease = supply_.hold(brick, windows_ahead);
  if (!lease) return false;
  live_.insert(brick);
  fetching_.push_back(std::move(*lease));
  return true;
}

// Particles are in this brick now, so some will probably be in it in the next windows. The same goes for the
// other bricks of its row that have particles, and to fetch those together costs little more than one.
void Scheduler::read_ahead(QueueKey key) {
  const std::uint32_t last = std::min(key.window + windows_ahead_, kit_.windows.count() - 1);
  // Stragglers come after the crowd, which has done this already.
  if (live_.contains(bricks_of({last, key.member, key.brick})[1])) return;
  const auto row_length = static_cast<field::BrickIndex>(kit_.bricks.counts()[0]);
  const QueueKey first{key.window, key.member, key.brick / row_length * row_length};
  const QueueKey end{key.window, key.member, first.brick + row_length};
  for (std::uint32_t window = key.window + 1; window <= last; ++window)
    for (auto queue = queues_.lower_bound(first); queue != queues_.end() && queue->first < end; ++queue) {
      const field::BrickKey brick = bricks_of({window, key.member, queue->first.brick})[1];
      if (!fetch_early(brick, window - frontier_.at(key.member))) return;
    }
}

// Steps that read other bricks will probably read them again, a snapshot later. A thread waits for each that
// is not here. Times beyond the window are left out, since their readers might hold such a request back.
void Scheduler::read_ahead_for_strays(const Work& work) {
  const QueueKey first = work.visits.front().queue;
  const std::int64_t direction = kit_.job->timeline.dt < 0 ? -1 : 1;
  const std::int64_t last = kit_.windows.snapshots(work.visits.back().queue.window)[1];
  const std::int64_t last_of_run = kit_.windows.snapshots(kit_.windows.count() - 1)[1];
  for (const field::BrickKey read : work.bricks.bricks_read()) {
    if ((read.snapshot - last) * direction > 0) continue;
    for (std::uint32_t ahead = 1; ahead <= windows_ahead_min; ++ahead) {
      const std::int64_t snapshot = read.snapshot + direction * ahead;
      if ((snapshot - last_of_run) * direction > 0) break;
      if (!fetch_early({first.member, static_cast<std::uint32_t>(snapshot), read.brick}, ahead)) return;
    }
  }
}

double Scheduler::work_ns(Queues::Map::const_iterator queue) const {
  const std::size_t particles = queue->second.particles.bytes() / kit_.particle_bytes;
  return static_cast<double>(particles) * costs_.of(queue->first.member, queue->first.brick).visit_ns;
}

// A cut means all members to end together, wherever each was. A node that simply took the oldest window would
// starve a member that was released later, and that member's other nodes would wait for it.
float Scheduler::progress_at(std::uint32_t member, std::uint32_t window) const {
  const auto line = starting_line_.find(member);
  const auto first =
      static_cast<float>(line == starting_line_.end() ? 0 : kit_.windows.containing(line->second));
  return (static_cast<float>(window) - first) / (static_cast<float>(kit_.windows.count()) - first);
}

// The one that has made least progress, if others' queues come before its own.
std::optional<std::uint32_t> Scheduler::passed_over_member() const {
  if (queues_.empty()) return std::nullopt;
  const auto [member, window] = *std::ranges::min_element(
      surveyed_oldest_, {}, [this](const auto& oldest) { return progress_at(oldest.first, oldest.second); });
  return window > queues_.begin()->first.window ? std::optional(member) : std::nullopt;
}

// Most turns of the event loop bring nothing that could be stepped.
bool Scheduler::needs_survey(platform::Instant now) {
  const std::pair changes{queues_.made(), supply_.fetches_ended()};
  if (candidates_.empty() ? changes == surveyed_changes_ && now - surveyed_at_ < survey_life
                          : tasks_until_survey_ > 0)
    return false;
  surveyed_changes_ = changes;
  surveyed_at_ = now;
  return true;
}

void Scheduler::survey(platform::Instant now) {
  if (!needs_survey(now)) return;
  tasks_until_survey_ = std::min(queues_.size() / queues_surveyed_per_task, tasks_per_survey_max * threads_);
  advance_frontier();
  find_rear();
  weigh_backlog(now);
  if (sweeps()) {
    sweep_.survey(queues_);
    tasks_until_survey_ = 0;
  }
  while (!fetching_.empty() && fetching_.front().ready()) fetching_.pop_front();
  // Later queues give their leases up, so that the oldest can always have some.
  std::size_t holds_left = std::clamp<std::size_t>(supply_.bricks_max() / 4, 1, held_queues_max);
  const std::optional<std::uint32_t> passed_over = passed_over_member();
  std::size_t its_holds_left = passed_over ? holds_left / 2 : 0;
  holds_left -= its_holds_left;
  std::optional<std::uint32_t> awaited;

  std::vector<std::tuple<float, std::uint32_t, std::uint32_t, bool, std::ptrdiff_t, QueueKey>> ranked;
  backlog_ns_ = left_ns_ = 0;
  holding_back_ = false;
  wait_ = job::Use::waiting_for_particles;
  const auto note_wait = [this](job::Use wait) {
    if (wait_ == job::Use::waiting_for_particles) wait_ = wait;
  };
  const QueueKey last_held_before = std::exchange(last_held_, {});
  std::size_t bytes_left = queues_.bytes(), passed = 0;
  for (auto entry = queues_.begin(); entry != queues_.end(); ++entry) {
    auto& [key, queue] = *entry;
    // No later queue can be stepped soon, so a guess at their work will do.
    if (passed >= passed_queues_max && its_holds_left == 0 && key > last_held_before &&
        (holds_left == 0 || kit_.job->field.members == 1)) {
      if (!std::prev(entry)->second.admitted) break;
      const double scale =
          static_cast<double>(queues_.bytes()) / static_cast<double>(queues_.bytes() - bytes_left);
      backlog_ns_ *= scale;
      left_ns_ *= scale;
      break;
    }
    bytes_left -= queue.particles.bytes();
    if (queue.visit_ns == 0 || !kit_.from_files()) queue.visit_ns = costs_.of(key.member, key.brick).visit_ns;
    const std::size_t particles = queue.particles.bytes() / kit_.particle_bytes;
    const double ns = static_cast<double>(particles) * queue.visit_ns;
    const bool is_free = backlog_ns_ == 0 && may_load_twice() && ns >= kit_.load_ns();
    queue.admitted = queue.admitted || admit(key, is_free);
    holding_back_ |= !queue.admitted;
    passed += !queue.admitted || holds_left == 0 ? 1 : 0;
    if (!queue.admitted) {
      note_wait(is_within_limit(key) ? job::Use::waiting_for_nodes : job::Use::waiting_for_storage);
      continue;
    }
    backlog_ns_ += ns;
    left_ns_ += ns * (kit_.windows.count() - key.window);
    std::size_t& holds = key.member == passed_over && its_holds_left > 0 ? its_holds_left : holds_left;
    if (holds == 0 || (sweeps() && sweep_.defers(key))) {
      queue.leases = {};
      queue.ready = false;
      continue;
    }
    --holds;
    last_held_ = key;
    if (hold(key, queue))
      ranked.emplace_back(progress_at(key.member, key.window), key.window, key.member, key != unfinished_,
                          -static_cast<std::ptrdiff_t>(queue.particles.bytes()), key);
    else
      awaited = awaited.value_or(key.window);
    if (awaited) note_wait(job::Use::waiting_for_wind);
  }
  std::ranges::sort(ranked, std::greater());
  candidates_.clear();
  for (const auto& rank : ranked) candidates_.push_back(std::get<QueueKey>(rank));
  holding_back_ |= awaited && candidates_.empty();
  if (awaited > starved_in_ && candidates_.empty() && being_stepped_.empty() &&
      live_wind_bytes() <= unfelt_wind_bytes) {
    starved_in_ = *awaited;
    windows_ahead_ = std::min(windows_ahead_ + 1, windows_ahead_max);
  }
}

std::vector<Work::Visit> Scheduler::take_visits(double task_ns_min, double visit_ns_max) {
  const auto kind_of = [this](QueueKey key) {
    return std::tuple(key.member, kit_.leg_of_window(key.window), key.stays_home, key.is_copy);
  };

  std::vector<Work::Visit> visits;
  double task_ns = 0;
  std::size_t task_bytes = 0;
  while (!candidates_.empty() && visits.size() < visits_max && task_ns < task_ns_min &&
         task_bytes < task_bytes_max) {
    const QueueKey key = candidates_.back();
    const auto queue = queues_.find(key);
    // Since the survey it may have been stolen, or moved by a cut.
    if (queue == queues_.end() || !queue->second.leases[1]) {
      candidates_.pop_back();
      continue;
    }
    if (!visits.empty() && kind_of(key) != kind_of(visits.front().queue)) break;
    const double visit_ns = costs_.of(key.member, key.brick).visit_ns;
    const std::size_t particles_max =
        std::min(static_cast<std::size_t>(visit_ns_max / visit_ns), task_bytes_max / kit_.particle_bytes);
    const std::size_t bytes_max = std::max<std::size_t>(particles_max, 16) * kit_.particle_bytes;
    unfinished_ = queue->second.particles.bytes() <= bytes_max ? std::nullopt : std::optional(key);
    if (!unfinished_) candidates_.pop_back();
    queue->second.visit_ns = 0;
    if (kit_.from_files()) read_ahead(key);
    Leases leases = queue->second.leases;
    Pile taken = queues_.take(queue, bytes_max);
    const std::size_t particles = taken.bytes() / kit_.particle_bytes;
    task_ns += static_cast<double>(particles) * visit_ns;
    task_bytes += taken.bytes();
    if (sweeps()) sweep_.note_taken(key.brick, taken.bytes());
    being_stepped_.emplace(key, particles);
    visits.push_back({key, std::move(taken), std::move(leases), !strayed_from_[key.brick]});
  }
  backlog_ns_ = std::max(backlog_ns_ - task_ns, 0.0);
  tasks_until_survey_ -= std::min<std::size_t>(tasks_until_survey_, 1);
  return visits;
}

std::optional<Work::Visit> Scheduler::take_spare(double wanted_ns, double work_ns_min) {
  auto longest = queues_.end();
  double longest_ns = 0;
  for (auto entry = queues_.begin(); entry != queues_.end(); ++entry) {
    if (!entry->second.admitted || entry->first.stays_home) continue;
    const double ns = work_ns(entry), counted_ns = ns * weight(entry->first);
    if (ns >= work_ns_min && counted_ns > longest_ns) longest = entry, longest_ns = counted_ns;
  }
  if (longest == queues_.end()) return std::nullopt;
  const QueueKey key = longest->first;
  if (kit_.from_files()) {  // every part of a crowd needs all of its brick
    if (wanted_ns < work_ns_min * weight(key)) return std::nullopt;
    if (wanted_ns > whole_crowd_share * longest_ns) wanted_ns = 2 * longest_ns;
  }
  const double visit_ns = costs_.of(key.member, key.brick).visit_ns * weight(key);
  // Rounded down, or idle nodes would pass a last particle among them for ever.
  const auto wanted = static_cast<std::size_t>(wanted_ns / visit_ns);
  if (wanted == 0) return std::nullopt;
  Pile taken = queues_.take(longest, wanted * kit_.particle_bytes);
  const std::size_t particles = taken.bytes() / kit_.particle_bytes;
  double& backlog = kit_.from_files() ? due_ns_ : backlog_ns_;
  backlog = std::max(backlog - static_cast<double>(particles) * visit_ns, 0.0);
  return Work::Visit{key, std::move(taken)};
}

void Scheduler::finish(Work& work, platform::Duration took) {
  surveyed_changes_.reset();
  double steps = 0, processor_s = platform::seconds(work.processor_time.value_or(took));
  for (const Work::Visit& visit : work.visits) {
    steps += static_cast<double>(visit.outcome.steps);
    processor_s += static_cast<double>(visit.outcome.worker_ns) / 1e9;
  }
  if (steps > 0 && !work.visits.front().queue.stays_home) costs_.note_processor_time(processor_s);
  // Steps are weighed against wind from files, whose cost leaves out the wait for a core. But a physics may
  // also be asleep.
  double stepping_s = std::max(platform::seconds(took - work.bricks.time_loading()), 0.0);
  if (kit_.from_files()) stepping_s = std::clamp(processor_s, shares_core_ ? 0 : stepping_s / 4, stepping_s);
  const double step_ns = 1e9 * stepping_s / std::max(steps, 1.0);
  if (work.bricks.bricks_read().size() > 2 * work.visits.size() && !work.visits.empty())
    read_ahead_for_strays(work);
  if (sweeps() && steps > 0)
    for (const Bins::Bin& bin : work.bench->departures)
      sweep_.note_left(Departure::of(bin.key).brick, bin.used);
  for (Work::Visit& visit : work.visits) {
    const std::size_t particles = visit.particles.bytes() / kit_.particle_bytes;
    const auto [first, end] = being_stepped_.equal_range(visit.queue);
    being_stepped_.erase(
        std::find_if(first, end, [&](const auto& entry) { return entry.second == particles; }));
    if (work.error) {
      queues_.adopt(visit.queue, std::move(visit.particles));
      continue;
    }
    if (visit.outcome.strayed) strayed_from_[visit.queue.brick] = true;
    if (visit.queue.stays_home) continue;  // they are few, and mostly pay for starting a worker
    const auto its_steps = static_cast<double>(visit.outcome.steps);
    costs_.note_visit(visit.queue.member, visit.queue.brick, static_cast<double>(particles), its_steps,
                      its_steps * step_ns);
  }
}

}  // namespace tidewright::traversal

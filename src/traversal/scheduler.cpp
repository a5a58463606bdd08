#include "traversal/scheduler.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::traversal {

Scheduler::Scheduler(const Kit& kit, supply::JobSupply& wind, const exchange::Exchange& exchange)
    : kit_(kit),
      wind_(wind),
      exchange_(exchange),
      brick_ns_(kit.bricks.count()),
      strayed_from_(kit.bricks.count()) {}

std::map<std::uint32_t, std::uint32_t> Scheduler::oldest_windows() const {
  std::map<std::uint32_t, std::uint32_t> oldest;
  for (const auto& [key, queue] : queues_) oldest.try_emplace(key.member, key.window);
  for (const QueueKey& key : being_stepped_) {
    std::uint32_t& window = oldest.try_emplace(key.member, key.window).first->second;
    window = std::min(window, key.window);
  }
  return oldest;
}

// Whether the queue's bricks are here. Work ahead of the frontier leaves room for the frontier's.
bool Scheduler::prepare(QueueKey key, Queue& queue) {
  if (queue.pins.empty()) {
    const unsigned ahead = key.window - frontier_[key.member];
    if (ahead > lead_max_ || wind_.bricks_held() + 2 > wind_.bricks_max() / (ahead > 0 ? 2 : 1)) return false;
    for (const std::uint32_t snapshot : kit_.windows.snapshots(key.window))
      queue.pins.push_back(wind_.hold({key.member, snapshot, key.brick}, ahead).value());
  }
  return std::ranges::all_of(queue.pins, &supply::Lease::ready);
}

// Particles are in this brick now, so some will probably be in it in the next window.
void Scheduler::read_ahead(QueueKey key) {
  const unsigned ahead = key.window + 1 - frontier_.at(key.member);
  if (key.window + 1 < kit_.windows.count() && ahead <= lead_max_ &&
      wind_.bricks_held() < wind_.bricks_max() / 2)
    wind_.hold({key.member, kit_.windows.snapshots(key.window + 1)[1], key.brick}, ahead);
}

void Scheduler::survey() {
  const auto before = std::exchange(frontier_, oldest_windows());
  for (const auto& [member, window] : before)
    if (!frontier_.contains(member)) wind_.set_oldest(member, std::nullopt);
  for (auto& [member, window] : frontier_) {
    window = std::min(window, exchange_.oldest_window_nearby(tag_of(member)).value_or(window));
    wind_.set_oldest(member, kit_.windows.snapshots(window)[0]);
  }
  const bool resting = wind_.trouble().has_value();

  candidates_.clear();
  backlog_ns_ = 0;
  holding_back_ = false;
  for (auto entry = queues_.begin(); entry != queues_.end(); ++entry) {
    auto& [key, queue] = *entry;
    const bool ready = !resting && prepare(key, queue);
    holding_back_ |= !ready;
    if (!ready) continue;
    const std::size_t particles = queue.particles.bytes() / kit_.particle_bytes;
    backlog_ns_ += static_cast<double>(particles) * visit_ns(key.brick);
    candidates_.push_back(entry);
  }
}

std::vector<Work::Visit> Scheduler::take_visits(double task_ns_min, double visit_ns_max) {
  constexpr std::size_t visits_max = 32;
  const auto last = candidates_.begin() + std::min<std::ptrdiff_t>(std::ssize(candidates_), visits_max);
  std::ranges::partial_sort(candidates_, last, {}, [this](Queues::Map::iterator entry) {
    const auto& [key, queue] = *entry;
    return std::tuple(key.window, key.member, key != unfinished_,
                      -static_cast<std::ptrdiff_t>(queue.particles.bytes()), key.brick);
  });

  std::vector<Work::Visit> visits;
  double task_ns = 0;
  for (auto candidate = candidates_.begin(); candidate != last && task_ns < task_ns_min; ++candidate) {
    const QueueKey key = (*candidate)->first;
    if (!visits.empty() && key.member != visits.front().queue.member) break;
    const auto particles_max = static_cast<std::size_t>(std::max(visit_ns_max / visit_ns(key.brick), 16.0));
    const bool whole = (*candidate)->second.particles.bytes() <= particles_max * kit_.particle_bytes;
    unfinished_ = whole ? std::nullopt : std::optional(key);
    Pins pins = (*candidate)->second.pins;
    Pile particles = queues_.take(*candidate, particles_max * kit_.particle_bytes);
    task_ns += static_cast<double>(particles.bytes()) / static_cast<double>(kit_.particle_bytes) *
               visit_ns(key.brick);
    if (kit_.job->field.flow == field::Flow::files) read_ahead(key);
    being_stepped_.insert(key);
    visits.push_back({key, std::move(particles), std::move(pins), !strayed_from_[key.brick]});
  }
  candidates_.clear();
  return visits;
}

Work::Visit Scheduler::take_excess() {
  const auto longest = std::ranges::max(candidates_, {}, [&](Queues::Map::iterator entry) {
    return static_cast<double>(entry->second.particles.bytes()) * visit_ns(entry->first.brick);
  });
  candidates_.clear();
  const QueueKey key = longest->first;
  const std::size_t half = longest->second.particles.bytes() / kit_.particle_bytes / 2;
  Pile excess = queues_.take(longest, half * kit_.particle_bytes);
  const std::size_t particles = excess.bytes() / kit_.particle_bytes;
  backlog_ns_ -= static_cast<double>(particles) * visit_ns(key.brick);
  return {key, std::move(excess)};
}

std::vector<Work::Visit> Scheduler::take_all() {
  candidates_.clear();
  backlog_ns_ = 0;
  std::vector<Work::Visit> all;
  while (queues_.begin() != queues_.end()) {
    const QueueKey key = queues_.begin()->first;
    all.push_back({key, queues_.take(queues_.begin(), queues_.bytes())});
  }
  return all;
}

void Scheduler::finish(Work& work, platform::Duration took) {
  std::uint64_t steps = 0;
  for (const Work::Visit& visit : work.visits) {
    being_stepped_.erase(being_stepped_.find(visit.queue));
    steps += visit.steps;
    if (visit.strayed) strayed_from_[visit.queue.brick] = true;
  }
  if (work.error) {
    Bytes room;
    for (const Work::Visit& visit : work.visits) queues_.add(visit.queue, visit.particles.joined(room));
    return;
  }
  if (steps == 0) return;

  // Averages that a large visit moves more than a small one.
  const double step_ns = static_cast<double>((took - work.time_loading).count()) / static_cast<double>(steps);
  for (const Work::Visit& visit : work.visits) {
    const double particles =
        static_cast<double>(visit.particles.bytes()) / static_cast<double>(kit_.particle_bytes);
    const double ns = std::max(step_ns * static_cast<double>(visit.steps) / particles, 20.0);
    const double known = visit_ns(visit.queue.brick);
    brick_ns_[visit.queue.brick] = static_cast<float>(known + (ns - known) * particles / (particles + 128));
    particles_timed_ = std::min(particles_timed_ + particles, particles + 16384);
    typical_ns_ *= std::pow(ns / typical_ns_, particles / particles_timed_);
  }
}

}  // namespace tidewright::traversal

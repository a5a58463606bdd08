#include "node/tracing.hpp"

#include <algorithm>
#include <cmath>

#include "base/at_work.hpp"

namespace tidewright::node {
namespace {

using namespace std::chrono_literals;
using platform::Duration;
using traversal::Traversal;

constexpr Duration printed_news_time = 2s;  // long enough for several reports
constexpr double turn_us_max = 1000;
constexpr double visit_ns_usual = 2000;  // a guess, since all nodes must keep the same pace
constexpr Duration look_again_max = 250ms;
constexpr Duration pause_min = 1s;  // a node that is awake notes its lateness more often
// Beyond the particle memory: for each job that finds it taken, and for particles that were on their way.
constexpr std::size_t small_job_bytes = 4 * MiB, waiting_bytes_spare = 8 * MiB;

// Each further thread has bins and chunks in the making, and a node's peak should not grow by them.
std::size_t memory_for_field(const Settings& settings) {
  const std::size_t for_threads = (settings.threads - 1U) * (4 * MiB);
  return settings.field_memory_bytes - std::min(for_threads, settings.field_memory_bytes / 16);
}

bool sweeps(const Traversal* job) { return job != nullptr && job->scheduler().sweeps(); }

}  // namespace

Tracing::Tracing(platform::Platform platform, const Settings& settings, store::Keeper& keeper)
    : platform_(platform),
      settings_(settings),
      keeper_(keeper),
      exchange_(platform, settings.threads),
      supply_(platform, {memory_for_field(settings), settings.threads, settings.await_loop,
                         settings.cache_disk_bytes > 0}),
      look_again_(platform.clock.alarm([] {})),
      started_(platform.clock.now()) {
  watch_.set_stride(pause_min);
  exchange_.subscribe(exchange::Topic::particles, particles_);
  exchange_.subscribe(exchange::Topic::results, results_);
  exchange_.subscribe(exchange::Topic::stealing, stealing_);
}

void Tracing::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
  double threads_here = 0;
  for (const membership::Member& member : view_->members)
    if (member.host == settings_.host) threads_here += member.threads;
  threads_per_core_ = settings_.cores > 0 ? threads_here / settings_.cores : 0;
  restraint_.set_threads_on_machine(threads_here);
  exchange_.set_view(view_, self);
  supply_.set_view(view_, self);
  for (auto& [id, run] : runs_)
    if (run.traversal) run.traversal->set_view(view_);
  set_partners();
  set_pace();
}

// A pool that can afford a link between all its nodes needs no gateway, which would be in another pool.
void Tracing::set_partners() {
  if (!exchange_.routes().uses_gateways()) return;
  std::vector<NodeId> partners;
  for (const auto& [id, run] : runs_) {
    if (!run.traversal) continue;
    const std::vector<NodeId>& seated = run.traversal->pool().seats.holders;
    if (seated.size() <= exchange::all_direct_nodes_max)
      partners.insert(partners.end(), seated.begin(), seated.end());
  }
  exchange_.set_partners(partners);
}

void Tracing::start(JobId id, job::SharedJob job) {
  if (runs_.contains(id)) return;
  Run run{.id = id,
          .particles = job->trajectories_at_once(),
          .frames_before = platform_.network.frames_sent(),
          .bytes_before = platform_.network.bytes_sent(),
          .priority = job->priority};
  if (!runs_.empty())
    run.served =
        std::ranges::min_element(runs_, {}, [](auto& each) { return each.second.served; })->second.served;
  for (const auto& [other, running] : runs_)
    if (running.priority >= run.priority) run.served = std::max(run.served, running.served);
  if (auto program = physics::Program::load(job)) {
    run.traversal = std::make_unique<traversal::Traversal>(
        traversal::Surroundings{platform_, exchange_, supply_, keeper_, settings_.threads,
                                settings_.visit_time_max, shares_core()},
        std::make_shared<traversal::Kit>(id, std::move(job), std::move(*program)), self_);
    run.traversal->set_view(view_);
  } else {
    run.failure = program.error();
  }
  note_waits();
  runs_.emplace(id, std::move(run));
  share_out();
  worked_at_ = platform_.clock.now();
  set_pace();
}

void Tracing::stop(JobId id) {
  const auto run = runs_.find(id);
  if (run == runs_.end()) return;
  note_waits();
  of_stopped_jobs_ += counts_of(run->second);
  runs_.erase(run);
  share_out();
  set_pace();
  announce_load();
}

// A node that shares its core with many others pays for cold caches each time it wakes. So it lets
// its letters gather for about as long as the others need for a turn each.
void Tracing::set_pace() {
  double particles = 0;
  for (const auto& [id, run] : runs_) particles += static_cast<double>(run.particles);
  const double turn_us =
      std::min(turn_us_max, 50 + 3 * particles / static_cast<double>(view_->members.size()));
  const bool crowded = shares_core() && !runs_.empty();
  nap_ = std::min<Duration>(std::chrono::microseconds(crowded ? std::lround(threads_per_core_ * turn_us) : 0),
                            60ms);
  // Particles that arrive together are swept together.
  if (std::ranges::all_of(runs_, [](const auto& run) { return sweeps(run.second.traversal.get()); }))
    nap_ = std::min<Duration>(2 * nap_, 100ms);
  // The cores may be fewer than they seem, or busy with other work.
  const Duration strained = runs_.empty() ? 0s : std::min<Duration>(strain_ / 64, 250ms);
  nap_ = std::max(nap_, std::min<Duration>(strained / 2, 60ms));
  // With many particles for each thread a round is long, and a letter can afford to wait for company.
  double threads = 0;
  for (const membership::Member& member : view_->members) threads += std::max<int>(member.threads, 1);
  const Duration round(std::lround(particles / threads * visit_ns_usual));
  const auto part_of_round = std::min<Duration>(std::max(round / 16, round / 4 - 8ms), 10ms);
  exchange_.set_batch_delay_min(std::max({nap_ * 3 / 2, part_of_round, strained}));
}

void Tracing::note_lateness(Duration late, Duration strain) {
  watch_.now();
  if (!restraint_.may_be_crowded()) strain = 0s;
  restraint_.note_lateness(late);
  if (std::exchange(strain_, strain) != strain) set_pace();
}

traversal::Traversal* Tracing::find(JobId id) {
  const auto run = runs_.find(id);
  return run == runs_.end() ? nullptr : run->second.traversal.get();
}

void Tracing::trace(ledger::TraceOrder order) {
  if (traversal::Traversal* job = find(order.job)) job->trace(std::move(order));
}

void Tracing::abandon(JobId id, std::uint32_t shard) {
  if (traversal::Traversal* job = find(id)) job->abandon(shard);
}

void Tracing::hear(JobId id, const job::Pulse& pulse) {
  if (traversal::Traversal* job = find(id)) job->hear(pulse);
  set_partners();
}

void Tracing::take(exchange::Topic topic, NodeId from, ByteView letter) {
  traversal::Traversal* job = letter.size() < sizeof(JobId) ? nullptr : find(load<JobId>(letter.data()));
  if (job == nullptr) return;
  const AtWork at_work(load<JobId>(letter.data()));
  if (topic == exchange::Topic::results) {
    job->take_results(letter);
  } else if (topic == exchange::Topic::stealing) {
    job->take_steal(from, letter);
  } else if (view_->alive(from)) {  // a node that wakes from a pause sends particles that have been replaced
    job->take_particles(letter);
    shed();
  }
}

std::size_t Tracing::sum(std::size_t (Traversal::*bytes)() const) const {
  std::size_t all = 0;
  for (const auto& [id, run] : runs_) all += run.traversal ? std::invoke(bytes, *run.traversal) : 0;
  return all;
}

job::Counts Tracing::counts_of(const Run& run) const {
  job::Counts counts = run.traversal ? run.traversal->counts() : job::Counts();
  counts.messages = platform_.network.frames_sent() - run.frames_before;
  counts.wire_bytes = platform_.network.bytes_sent() - run.bytes_before;
  counts.time = run.time;
  return counts;
}

double Tracing::availability() const {
  return settings_.loop_processor_time && !shares_core() ? availability_.value() : 1;
}

void Tracing::note_waits() {
  const platform::Instant now = platform_.clock.now();
  const double passed_s = platform::seconds(now - std::exchange(waits_noted_at_, now));
  const std::size_t idle = settings_.threads - std::min<std::size_t>(tasks_out_, settings_.threads);
  for (auto& [id, run] : runs_) run.time.add(run.wait, passed_s * static_cast<double>(idle));
}

void Tracing::share_out() {
  std::vector<std::int32_t> priorities;
  priorities.reserve(runs_.size());
  for (const auto& [id, run] : runs_) priorities.push_back(run.priority);
  for (auto& [id, run] : runs_) run.share = JobShare::of(run.priority, priorities);
}

// Its share, but an earlier job keeps the shards that it has begun.
std::size_t Tracing::memory_for(const Run& run) const {
  const Traversal& job = *run.traversal;
  const std::size_t all = settings_.particle_memory_bytes;
  const std::size_t left = all - std::min(all, sum(&Traversal::reserved_bytes) - job.reserved_bytes());
  return std::min(static_cast<std::size_t>(static_cast<double>(all) / run.share.memory_divisor),
                  std::max(left, small_job_bytes));
}

// Particles wait in whatever the homes leave.
std::size_t Tracing::waiting_room() const {
  const std::size_t all = settings_.particle_memory_bytes;
  return all - std::min(sum(&Traversal::home_bytes), all / 8 * 7);
}

// Senders were told long ago that there is no room. The homes will make up for what is dropped.
void Tracing::shed() {
  const std::size_t waiting = sum(&Traversal::waiting_bytes), most = waiting_room() + waiting_bytes_spare;
  if (waiting <= most) return;
  const auto bytes_of = [](const auto& entry) {
    return entry.second.traversal ? entry.second.traversal->waiting_bytes() : 0;
  };
  std::ranges::max_element(runs_, {}, bytes_of)->second.traversal->shed(waiting - most);
}

void Tracing::announce_load() {
  exchange::Load load;
  double backlog_ns = 0;
  auto* mark = load.marks.begin();
  for (const auto& [id, run] : runs_) {
    if (!run.traversal) continue;
    const traversal::Scheduler& scheduler = run.traversal->scheduler();
    backlog_ns += scheduler.backlog_ns();
    for (const auto& [member, window] : scheduler.rear_windows())
      if (mark != load.marks.end())
        *mark++ = {scheduler.tag_of(member), window,
                   static_cast<std::uint32_t>(std::lround(scheduler.horizon().mean_window(member)))};
  }
  load.backlog_us = sum(&Traversal::waiting_bytes) > waiting_room() / 3 * 2
                        ? exchange::Load::full
                        : static_cast<std::uint32_t>(std::min(backlog_ns / 1000 / settings_.threads, 1e9));
  exchange_.set_load(load);
}

std::unique_ptr<traversal::Task> Tracing::next_task(std::span<const JobId> jobs_left_out) {
  if (runs_.empty()) return nullptr;
  note_waits();
  if (const Duration rest = restraint_.rest_left(platform_.clock.now()); rest > 0s) {
    look_again_->set(rest);
    return nullptr;
  }
  std::vector<Run*> order;
  for (auto& [id, run] : runs_)
    if (run.traversal && std::ranges::count(jobs_left_out, id) == 0) order.push_back(&run);
  if (order.empty() && !jobs_left_out.empty()) return nullptr;
  std::ranges::stable_sort(order, {}, &Run::served);

  const bool all_sweep = std::ranges::all_of(order, [](Run* run) { return sweeps(run->traversal.get()); });
  exchange_.set_thrifty(all_sweep);

  std::unique_ptr<traversal::Work> work;
  bool holding_back = false;
  for (Run* run : order) {
    const AtWork at_work(run->id);
    run->traversal->prepare(memory_for(*run), availability());
    if (run->traversal->advance_roll()) tell_();
    holding_back |= run->traversal->is_holding_back();
    if (!(work = run->traversal->next_work())) {
      run->wait = run->traversal->wait();
      continue;
    }
    // A job that had nothing to do earns no right to keep the others waiting later.
    for (Run* other : order) other->served = std::max(other->served, run->served - 20ms);
    break;
  }
  shed();
  announce_load();
  if (work) {
    availability_.note_tasks(tasks_out_, platform_.clock.now());
    ++tasks_out_;
    work->job = work->kit->id;
    work->given_at = watch_.now();
    return work;
  }
  for (Run* run : order)
    if (tasks_out_ == 0 && run->traversal->has_news()) tell_();
  const bool awaits_results =
      !all_sweep || std::ranges::any_of(order, [](Run* run) { return run->traversal->awaits_results(); });
  if (tasks_out_ == 0)
    exchange_.hurry(awaits_results && platform_.clock.now() - worked_at_ > exchange_.batch_delay());
  // Once more after its last task, to send the results of that.
  holding_back |= platform_.clock.now() - worked_at_ <= exchange_.batch_delay();
  if (holding_back && !look_again_->is_set()) look_again_->set(look_again_after());
  return nullptr;
}

// What has been held back for long, as in a paused job, is unlikely to be freed in a moment.
Duration Tracing::look_again_after() const {
  const Duration idle = platform_.clock.now() - worked_at_;
  return std::max(2 * exchange_.batch_delay(), std::min(idle / 16, look_again_max));
}

void Tracing::finish(std::unique_ptr<traversal::Task> task, Duration took) {
  availability_.note_tasks(tasks_out_, platform_.clock.now());
  note_waits();
  --tasks_out_;
  // A pause of the node is neither the job's turn nor the cost of its steps.
  took = std::min(took, watch_.now() - task->given_at);
  auto& work = dynamic_cast<traversal::Work&>(*task);
  // Every survey makes a task, even in a job that is paused.
  if (!work.sorting && !(work.posting && work.released.empty())) {
    if (look_again_after() > 2 * exchange_.batch_delay()) look_again_->cancel();
    worked_at_ = platform_.clock.now();
  }
  const AtWork at_work(work.kit->id);
  if (work.processor_time) {  // not in the simulator, where a worker's real time must not count
    Duration used = *work.processor_time;
    for (const auto& visit : work.visits) used += Duration(visit.outcome.worker_ns);
    in_tasks_ += used;
    if (!work.visits.empty()) availability_.note_stepping(used);
    // A machine that is starved under load looks sound while its host is quiet.
    if (tasks_out_ > 0 && !work.seeding && work.bricks.time_loading() < took / 8)
      availability_.note_task(used, took);
    restraint_.note_task(used / settings_.threads, took / settings_.threads, platform_.clock.now());
  }
  loading_ += work.bricks.time_loading();
  (work.handles_results() ? storing_ : stepping_) += took - work.bricks.time_loading();
  if (traversal::Traversal* job = find(work.kit->id); job != nullptr && job->owns(work)) {
    Run& run = runs_.at(work.kit->id);
    run.served += took * run.share.stride;
    const Duration awaited = work.kit->from_files() ? std::min(work.bricks.time_loading(), took) : 0s;
    run.time.add(job::Use::waiting_for_wind, platform::seconds(awaited));
    run.time.add(work.handles_results() ? job::Use::storing : job::Use::stepping,
                 platform::seconds(took - awaited));
    job->finish(work, took);
    if (std::string printed = work.kit->program->printed(); printed != run.printed) {
      run.printed = std::move(printed);
      run.printed_at = platform_.clock.now();
    }
  }
}

std::vector<job::Activity> Tracing::activities() const {
  std::vector<job::Activity> activities;
  for (const auto& [id, run] : runs_) {
    activities.push_back(run.traversal ? run.traversal->activity() : job::Activity());
    activities.back().job = id;
    activities.back().workload.availability = static_cast<float>(availability());
    if (run.traversal) run.traversal->program().look_at_idle();
    if (run.failure) activities.back().trouble = run.failure;
    if (platform_.clock.now() - run.printed_at < printed_news_time) activities.back().printed = run.printed;
    activities.back().counts = counts_of(run);
  }
  return activities;
}

// Any thread runs the loop between its tasks. Where nodes share cores, each can expect only its share.
Duration Tracing::time_worked() const {
  const Duration in_loop = settings_.loop_processor_time ? settings_.loop_processor_time() : 0s;
  return (in_loop + in_tasks_ / settings_.threads) * std::max(std::lround(threads_per_core_), 1L);
}

job::TimeSpent Tracing::time_spent() const {
  using platform::seconds;
  const Duration all = (platform_.clock.now() - started_) * settings_.threads;
  job::Counts jobs = of_stopped_jobs_;
  for (const auto& [id, run] : runs_) jobs += counts_of(run);
  return {seconds(stepping_),
          seconds(loading_),
          seconds(in_loop_),
          seconds(storing_),
          std::max(seconds(all - stepping_ - loading_ - in_loop_ - storing_), 0.0),
          shares_core() ? 0 : availability_.efficiency(platform_.clock.now()),
          jobs};
}

}  // namespace tidewright::node

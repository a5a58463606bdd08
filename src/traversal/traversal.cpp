#include "traversal/traversal.hpp"

#include "job/plan.hpp"
#include "traversal/messages.hpp"

namespace tidewright::traversal {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t surveys_homeless_max = 4;
// For what is kept so that a recount takes only the steps that were lost.
constexpr std::size_t recount_bytes_min = 4 * MiB, recount_bytes_max = 256 * MiB;
// A task that could not be done for now is not tried again sooner than this.
constexpr platform::Duration rest = 50ms;

}  // namespace

Traversal::Traversal(Surroundings around, std::shared_ptr<const Kit> kit, NodeId self)
    : around_(around),
      kit_(std::move(kit)),
      self_(self),
      supply_(around.supply.open(kit_->id, kit_->job)),
      ledger_(around.platform, around.keeper, kit_->id, *kit_->job, self),
      scheduler_(*kit_, *supply_, around.exchange, costs_, around.shares_core, around.threads),
      dispatcher_(*kit_, around.platform, around.exchange, scheduler_, costs_, around.threads) {
  dispatcher_.on_send = std::bind_front(&Answerer::note_sent, &answerer_);
}

Traversal::~Traversal() { kit_->program->interrupt(); }

// While this node was taken for lost, its particles were released again.
void Traversal::give_up_work() {
  dispatcher_.drop([](std::uint32_t) { return true; }, "it was taken for lost");
  sum_outbox_.forget_steps();
  answerer_.ask_for_another();
}

void Traversal::set_view(std::shared_ptr<const membership::View> view) {
  if (view_ && view->members[self_].absences > view_->members[self_].absences) give_up_work();
  view_ = view;
  answerer_.set_view(view);
  dispatcher_.set_view(std::move(view), self_);
}

void Traversal::trace(ledger::TraceOrder order) {
  if (order.recount != 0) {
    // The ends have reached their next stop, which may be a gateway.
    if (around_.exchange.routes().uses_gateways())
      recounting_from_ = around_.platform.clock.now() + around_.exchange.relay_time();
    return recounter_.take(std::move(order));
  }
  answerer_.note_home_to(order.shard);
  order.shard < kit_->job->particle_shards() ? ledger_.trace(std::move(order)) : sum_homes_.trace(order);
}

void Traversal::abandon(std::uint32_t shard) {
  if (ledger_.has_particles_out(shard)) answerer_.note_given_up(shard);
  ledger_.abandon(shard);
  sum_homes_.abandon(shard);
}

// By member, of the particles that are here to be stepped.
std::map<std::uint32_t, std::uint32_t> Traversal::oldest_legs() const {
  std::map<std::uint32_t, std::uint32_t> oldest = scheduler_.oldest_windows();
  for (auto& [member, window] : oldest) window = kit_->leg_of_window(window);
  return oldest;
}

void Traversal::send_sums(NodeId home, std::uint32_t member, std::uint32_t leg,
                          const ledger::SumMessage& message) {
  if (home == self_) return sum_homes_.take(member, leg, message);
  if (home >= view_->members.size()) return;
  dispatcher_.send_results(home, {member, leg, 0, ledger::ResultKind::sums}, wire::encode(message));
  dispatcher_.note_sent({member, kit_->windows.containing(kit_->job->leg_begin(leg))});
}

void Traversal::send_ends(NodeId counter, const ledger::BundleHead& head, std::span<const ledger::End> ends) {
  if (counter == self_) return recounter_.take_ends(head, std::as_bytes(ends));
  if (counter >= view_->members.size()) return;
  dispatcher_.send_results(counter, head, std::as_bytes(ends));
  dispatcher_.note_sent({head.member, kit_->windows.containing(kit_->job->leg_begin(head.leg))});
}

// Spare copies can outlive their member's last home.
void Traversal::drop_orphans(const job::LegLimits& limits) {
  std::map<std::uint32_t, std::uint32_t> homeless;
  for (const auto& [member, window] : scheduler_.oldest_windows())
    if (!limits.contains(member)) homeless[member] = surveys_homeless_[member] + 1;
  surveys_homeless_ = std::move(homeless);
  if (surveys_homeless_.empty()) return;
  dispatcher_.drop(
      [&](std::uint32_t member) {
        const auto found = surveys_homeless_.find(member);
        return found != surveys_homeless_.end() && found->second > surveys_homeless_max;
      },
      "their member has no home");
}

void Traversal::hear(const job::Pulse& pulse) {
  scheduler_.set_leg_limits(pulse.leg_limits);
  dispatcher_.hear(pulse);
  if (steps_ > 0 && answerer_.has_missed(pulse.rolls)) give_up_work();
  sum_homes_.hear(pulse);
  sum_outbox_.hear(pulse);
  recounter_.hear(pulse);
  answerer_.hear(pulse.rolls);
  answerer_.advance();
  if (std::exchange(survey_, dispatcher_.survey()) == dispatcher_.survey()) return;
  costs_.age();
  drop_orphans(pulse.leg_limits);
  // Copies that stay home are never shed, and more of them would be stepped no sooner.
  const std::chrono::seconds still(pulse.still_s > 0 && scheduler_.owes_own_steps() ? 0 : pulse.still_s);
  ledger_.chase({pulse.occupancy, around_.exchange.relay_time(), still, pulse.leg_limits},
                !released_.empty());
}

void Traversal::take_results(ByteView message) {
  if (message.size() < sizeof(ResultsHead)) return;
  const ledger::BundleHead head = load<ResultsHead>(message.data()).bundle;
  const ByteView body = message.subspan(sizeof(ResultsHead));
  if (head.kind == ledger::ResultKind::ends) return recounter_.take_ends(head, body);
  if (head.kind != ledger::ResultKind::sums) {
    ledger_.receive(head, body);
    return relieve_ledger();
  }
  if (const auto sums = wire::decode<ledger::SumMessage>(body)) sum_homes_.take(head.member, head.leg, *sums);
}

// While the threads are held up, the loop does their work. That slows the senders down.
void Traversal::relieve_ledger() {
  if (!ledger_.is_swamped()) return;
  while (const std::unique_ptr<Work> work = next_ledger_work(true)) {
    work->run();
    finish_ledger_work(*work);
  }
}

std::unique_ptr<Work> Traversal::next_ledger_work(bool is_idle) {
  auto gathering = outbox_.next_gathering(is_idle, around_.platform.clock.now());
  auto sealing = gathering ? std::nullopt : ledger_.next_sealing();
  auto sorting = gathering || sealing ? std::nullopt : ledger_.next_sorting(is_idle);
  auto posting = gathering || sealing || sorting ? std::nullopt : ledger_.next_posting(is_idle);
  if (!gathering && !sealing && !sorting && !posting) return nullptr;
  auto work = std::make_unique<Work>(kit_, supply_->provider());
  work->gathering = std::move(gathering);
  work->sealing = std::move(sealing);
  work->sorting = std::move(sorting);
  work->posting = std::move(posting);
  return work;
}

void Traversal::finish_ledger_work(Work& work) {
  if (work.gathering) {
    for (const auto& [home, head, bundles] : work.gathering->letters)
      dispatcher_.send_results(home, head, bundles);
    for (const Dispatcher::Source source : work.gathering->sources) dispatcher_.note_sent(source);
    return outbox_.note_sent(*work.gathering);
  }
  if (work.sorting) return ledger_.take_sorted(std::move(*work.sorting));
  if (work.posting) {
    homes_changed_ |= !work.released.empty();
    std::ranges::move(work.released, std::back_inserter(released_));
    return ledger_.take_posted(*work.posting);
  }
  homes_changed_ = true;
  ledger::Ledger::Sealing& sealing = work.sealing.value();
  if (sealing.chunk && !kit_->job->grids.empty())
    sum_outbox_.add(kit_->job->member_of_shard(sealing.shard), sealing.leg,
                    ledger::Opening{sealing.shard, sealing.opening});
  ledger_.take_sealed(std::move(sealing));
}

// A home that begins far behind the others must wait until the nodes know, or its particles would run on to
// legs that it has no room for.
bool Traversal::may_release() const {
  return std::ranges::all_of(ledger_.leg_limits(), [this](const auto& own) {
    const auto heard = scheduler_.leg_limits().find(own.first);
    return heard == scheduler_.leg_limits().end() || heard->second <= own.second + job::open_legs_min;
  });
}

void Traversal::prepare(std::size_t particle_memory_bytes, double availability) {
  if (failure_) return;
  if (supply_->trouble()) dispatcher_.pass_on(ledger_.has_shards());
  if (!supply_->has_grid()) return dispatcher_.place();
  ledger_.admit(particle_memory_bytes);
  const std::size_t for_recounts =
      std::clamp(particle_memory_bytes / 8, recount_bytes_min, recount_bytes_max);
  sum_outbox_.set_room(for_recounts);
  recounter_.set_room(for_recounts);
  if (!released_.empty() && may_release()) dispatcher_.take_released(std::exchange(released_, {}));
  if (const Bytes copies = recounter_.take_released(); !copies.empty())
    dispatcher_.take_released(sort_released(*kit_, copies));
  dispatcher_.place();
  scheduler_.set_availability(availability);
  scheduler_.survey(around_.platform.clock.now());
  if (!scheduler_.sweeps() && !supply_->trouble() && !fitness_.is_known_unfit(around_.platform.clock.now()))
    dispatcher_.steal();
}

bool Traversal::has_news() {
  const bool waits = scheduler_.waits_for_homes();
  if (!std::exchange(homes_changed_, false) && waits == std::get<bool>(news_)) return false;
  auto news = std::tuple(waits, ledger_.leg_limits(), sum_homes_.leg_limits());
  return std::exchange(news_, news) != news;
}

std::unique_ptr<Work> Traversal::next_work() {
  std::unique_ptr<Work> work = choose_work();
  if (work) answerer_.note_begun(*work);
  return work;
}

std::unique_ptr<Work> Traversal::choose_work() {
  if (failure_ || ledger_.failure() || !supply_->has_grid()) return nullptr;
  // Threads take turns at the event loop, so the more there are, the longer each should stay away.
  // But each should have several tasks to come.
  const double turn_ns =
      std::clamp(scheduler_.backlog_ns() / around_.threads / 4, 500e3 * std::min<int>(around_.threads, 4),
                 500e3 * std::min<int>(around_.threads, 18));
  // Messages wait during a visit, but a small part of a round is no loss. Long rounds can spare a larger
  // part.
  const double visit_ns_max =
      std::clamp(around_.exchange.mean_backlog_us() * 1000 / 8 - 2e6, std::max(turn_ns, 2e6), 9e6);
  if (std::unique_ptr<Work> work = next_ledger_work(false)) return work;
  auto errand = sum_homes_.next_errand();
  if (!errand && !sum_outbox_.is_empty() && !around_.exchange.crowded())
    errand = sum_outbox_.next_errand(oldest_legs());
  const bool may_step = !errand && !supply_->trouble() && around_.platform.clock.now() >= resting_until_;
  auto seeding = may_step ? ledger_.next_seeding() : std::nullopt;
  const bool seeds_recount = may_step && !seeding && around_.platform.clock.now() >= recounting_from_;
  if (seeds_recount) seeding = recounter_.next_seeding();
  auto visits = may_step && !seeding && !around_.exchange.crowded() && !ledger_.is_swamped()
                    ? scheduler_.take_visits(std::max(turn_ns, visit_ns_max * 0.5 - 1e6), visit_ns_max)
                    : std::vector<Work::Visit>();
  if (!seeding && !errand && visits.empty())
    return scheduler_.being_stepped().empty() ? next_ledger_work(true) : nullptr;

  if (!visits.empty()) visits_began_at_ = around_.platform.clock.now();
  auto work = std::make_unique<Work>(kit_, supply_->provider());
  work->seeding = std::move(seeding);
  work->seeds_recount = seeds_recount;
  if (kit_->job->physics.builtin.empty()) {
    work->seeding_turn.count_max = seeds_at_once_;
    // Later seeds may be dearer than those that gave the count. In the simulator no task looks at a clock.
    if (around_.visit_time_max != platform::Duration::max()) work->seeding_turn.ns_max = 400'000'000;
  }
  work->errand = std::move(errand);
  work->visits = std::move(visits);
  work->visit_time_max = around_.visit_time_max;
  work->view = view_;
  work->self = self_;
  work->cut = dispatcher_.cut_version();
  if (idle_benches_.empty()) idle_benches_.push_back(std::make_unique<Workbench>(*kit_));
  work->bench = std::move(idle_benches_.back());
  idle_benches_.pop_back();
  return work;
}

// After a task that called the physics.
void Traversal::note_fitness(const std::optional<Error>& error) {
  spdlog::logger& log = around_.platform.log;
  if (!error && fitness_.note_success()) log.info("job {:016x}: this node can step it again", kit_->id);
  if (!error || error->kind != Error::Kind::unavailable) return;
  if (fitness_.note_failure(error->message, around_.platform.clock.now()))
    log.warn("job {:016x}: this node cannot step it: {}", kit_->id, error->message);
  if (fitness_.is_unfit()) dispatcher_.pass_on(ledger_.has_shards());
}

// A slow seed takes turns with other jobs. The processor's time counts, so a crowded machine's turns are as
// few.
void Traversal::finish_seeding(Work& work, const Workbench& bench) {
  if (work.seeds_left == 0 && work.seeds_recount) return recounter_.take_seeded(*work.seeding);
  if (work.seeds_left == 0) return ledger_.take_seeded(std::move(*work.seeding));
  constexpr double turn_s = 0.2;
  double used_s = 0;  // in the simulator, where a worker's real time must not count
  if (work.processor_time) {
    used_s = std::max(platform::seconds(*work.processor_time - work.bricks.time_loading()), 0.0) +
             bench.stepper->worker_seeding_s();
  }
  const double count =
      static_cast<double>(work.seeding_turn.count_max) * turn_s / std::max(used_s, turn_s / 64);
  seeds_at_once_ = static_cast<std::uint64_t>(std::clamp<double>(count, 1, kit_->job->plan.shard_size));
  put_seeding_back(work);
}

void Traversal::put_seeding_back(Work& work) {
  if (work.seeds_recount) return recounter_.put_back(std::move(*work.seeding));
  ledger_.put_back(std::move(*work.seeding));
}

void Traversal::finish(Work& work, platform::Duration took) {
  answerer_.note_finished(work);
  if (work.handles_results()) return finish_ledger_work(work);
  scheduler_.finish(work, took);
  Workbench& bench = *idle_benches_.emplace_back(std::move(work.bench));
  if (work.errand) work.errand->finish(!work.error);
  if ((work.seeding || !work.visits.empty() || work.error) && !work.bricks.has_failed())
    note_fitness(work.error);
  if (work.error) {
    resting_until_ = around_.platform.clock.now() + rest;
    if (work.error->kind != Error::Kind::unavailable && !failure_) failure_ = work.error;
    if (work.seeding) put_seeding_back(work);
    return;
  }
  homes_changed_ |= work.visits.empty();
  if (work.errand) return;
  if (work.seeding) return finish_seeding(work, bench);

  const QueueKey from = work.visits.front().queue;
  const std::uint32_t leg = kit_->leg_of_window(from.window);
  is_homeward_ =
      (ledger::all_return_after(leg) || leg + 1 == kit_->job->legs()) &&
      scheduler_.are_in_one_stage(from.window, kit_->windows.containing(kit_->job->leg_end(leg) - 1));
  std::uint64_t steps = 0;
  for (const Work::Visit& visit : work.visits) steps += visit.outcome.steps;
  // The coordinator takes a count that falls for a node's restart.
  steps_ += steps - std::min(steps, work.audit_steps);
  if (work.counting) sum_outbox_.add(from.member, leg, work.counting->take());
  dispatcher_.take_departures(bench.departures, from, work.cut);
  for (auto& [home, bundle] : work.bundles) {
    if (home == self_)
      ledger_.take(std::move(bundle));
    else
      dispatcher_.send_results(home, bundle.head, bundle.items);
  }
  if (work.bundles.empty() && work.addressed.empty()) return;
  for (const Work::Visit& visit : work.visits)
    dispatcher_.note_sent({from.member, visit.queue.window, from.is_copy});
  if (work.addressed.empty()) return;
  outbox_.add(std::move(work.addressed), around_.platform.clock.now());
  for (const Work::Visit& visit : work.visits)
    outbox_.note_source({from.member, visit.queue.window, from.is_copy});
}

// A task may give each of its particles a step, and steps are counted only when it ends.
bool Traversal::is_stepping() const {
  if (!kit_->job->physics.builtin.empty()) return false;
  double seconds_max = 0;
  for (const auto& [key, particles] : scheduler_.being_stepped())
    seconds_max += static_cast<double>(particles) * kit_->job->physics.step_seconds_max;
  return platform::seconds(around_.platform.clock.now() - visits_began_at_) < seconds_max;
}

job::Use Traversal::wait() const {
  if (!supply_->has_grid() || supply_->trouble()) return job::Use::waiting_for_wind;
  if (around_.exchange.crowded()) return job::Use::waiting_for_network;
  return ledger_.is_swamped() ? job::Use::waiting_for_storage : scheduler_.wait();
}

job::Counts Traversal::counts() const {
  const supply::JobSupply::Counts supplied = supply_->counts();
  job::Counts counts = dispatcher_.counts();
  counts.steps = steps_;
  counts.field_bytes_loaded = supplied.bytes_loaded;
  counts.source_bytes_read = supplied.source_bytes_read;
  return counts;
}

job::Activity Traversal::activity() const {
  job::Activity activity{.job = kit_->id,
                         .counts = counts(),
                         .workload = dispatcher_.workload(),
                         .occupancy = dispatcher_.occupancy(outbox_.sources()),
                         .leg_limits = ledger_.leg_limits(),
                         .waits_for_homes = scheduler_.waits_for_homes(),
                         .shards = ledger_.shards(),
                         .lacks_room = ledger_.lacks_room(),
                         .has_rows_enough = ledger_.has_rows_enough(),
                         .is_stepping = is_stepping()};
  activity.roll = answerer_.report();
  activity.refused_recounts = recounter_.refused();
  activity.workload.shares_wind = supply_->shares_wind();
  activity.workload.settled &= released_.empty() && !ledger_.is_starting();
  activity.trouble = failure_ ? failure_ : ledger_.failure();
  activity.unfit = fitness_.report(around_.platform.clock.now());
  if (const std::optional<Error> lack = supply_->trouble(); lack && lack->kind == Error::Kind::unavailable) {
    activity.unfit = {.reason = lack->message,
                      .lacks_wind = true,
                      .can_be_home = supply_->has_grid() && (steps_ > 0 || !ledger_.is_starting())};
  } else if (!activity.trouble) {
    activity.trouble = lack;
  }
  std::map<std::uint32_t, std::uint32_t> pending;
  sum_outbox_.lower(pending);
  if (!activity.unfit) recounter_.lower(pending);  // or else the recount is ordered anew, from other nodes
  for (const auto& [member, leg] : pending)
    activity.occupancy.add(member, {kit_->job->leg_begin(leg), kit_->job->leg_begin(leg)});
  sum_homes_.report(activity);
  return activity;
}

}  // namespace tidewright::traversal

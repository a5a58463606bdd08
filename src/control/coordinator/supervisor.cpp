#include "control/coordinator/supervisor.hpp"

#include <fmt/format.h>

namespace tidewright::control {
namespace {

constexpr std::size_t printing_nodes_max = 3;        // and two more on which the job has failed
constexpr std::size_t printed_bytes_max = 32 * KiB;  // of each; a sound node sends far less
constexpr const char* checking_disks = "nodes are checking their disks";
constexpr const char* being_traced_again = "some results have no living copy, and are being traced again";
constexpr const char* hard_to_copy =
    "some results have only one copy, and a second is slow in coming: look for cut links or slow disks";
constexpr const char* hard_to_top_up =
    "its results need more copies on nodes that are not draining, and none is being made: add nodes, free "
    "disk "
    "space, or look for cut links";
constexpr const char* hard_to_record =
    "its results are stored, but too few disks have taken its record: look for failed writes in the nodes' "
    "logs, or add a node";
constexpr const char* in_two_places =
    "some results are in only two zones or on two hosts, since the third has no working disk: free space "
    "there, or mend one";
constexpr Duration spares_after = 3s;           // of its end, when it is most likely to be read or deleted
constexpr Duration beyond_repair_after = 1min;  // what hinders a repair, or hides the copies, may pass
constexpr Duration unhindered_after = 30s;      // a repair that is only tried again does not begin that anew
constexpr const char* not_deterministic =
    "the physics is not deterministic; it may use only its particle, the field and tw::Random";

bool is_any_checking(const Census& census) {
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && !census.nodes[node].status.ready) return true;
  return false;
}

}  // namespace

Supervisor::Supervisor(const JobRecord& record, Duration age, platform::Clock& clock, spdlog::logger& log)
    : recorded_(record.status),
      backed_up_(record.backed_up),
      outline_(record.outline),
      place_(record.place),
      was_restored_(record.restored),
      uncounted_(record.uncounted),
      is_mark_in_doubt_(outline_.engine != TIDEWRIGHT_VERSION),
      clock_(clock),
      log_(log),
      submitted_at_(clock.now() - age),
      catalog_(outline_.shards(), outline_.legs(), outline_.copies),
      homes_(recorded_.id, outline_),
      copies_(recorded_.id, outline_.shards(), outline_.legs()),
      state_(recorded_.state),
      reason_(recorded_.reason) {
  division_.set_sector(sector());
  note_durable(record.mark());
  if (recorded_.state == JobState::done) note_done();
}

// A job that comes from the registry, or is restored to it, is not shown as done until its copies are
// counted.
void Supervisor::note_done() {
  catalog_.set_done();
  if (covered_at_) return;
  state_ = JobState::repairing;
  reason_ = checking_disks;
}

void Supervisor::set_record(const JobRecord& record) {
  was_restored_ |= record.restored;
  uncounted_ = record.uncounted;
  recorded_.former_ids = record.status.former_ids;
  if (record.status.state == recorded_.state) return;
  recorded_ = record.status;
  state_ = recorded_.state;
  reason_ = recorded_.reason;
  recomputing_ = false;
  note_durable(record.mark());
  if (recorded_.state == JobState::done) note_done();
}

void Supervisor::raise_mark(std::uint32_t legs) {
  if (!keeps_mark() || !mark_.raise({.legs = std::min(legs, outline_.legs())})) return;
  has_mark_risen_ = true;
  legs_missing_.reset();
}

void Supervisor::note_durable(const HighWaterMark& mark) {
  durable_mark_.raise(mark);
  mark_.raise(mark);
  if (!keeps_mark()) mark_ = durable_mark_ = {};
  has_mark_risen_ = mark_ != durable_mark_;
  legs_missing_.reset();
}

void Supervisor::report(NodeId node, const job::Activity* activity, const Error* store_trouble,
                        const Census& census) {
  if (activity == nullptr) {
    if (has_started(node)) homes_.report(node, {}, census);
    return retire(node);
  }
  if (has_started(node) && activity->counts.steps < nodes_[node].counts.steps) retire(node);
  // An earlier coordinator began it.
  if (state_ == JobState::repairing && reason_ == checking_disks && !activity->shards.empty())
    recomputing_ = true;
  std::optional<Error> trouble = activity->trouble;
  if (!activity->printed.empty() &&
      (printed_.contains(node) || printed_.size() < printing_nodes_max + (trouble ? 2 : 0)))
    printed_[node] = activity->printed.substr(0, printed_bytes_max);
  // Chunks that a node cannot store hold nobody up once its shards have other homes.
  if (store_trouble != nullptr && store_trouble->kind == Error::Kind::unavailable && activity->shards.empty())
    store_trouble = nullptr;
  if (store_trouble != nullptr && (!trouble || trouble->kind == Error::Kind::unavailable))
    trouble = *store_trouble;
  if (trouble) trouble->message = abridged(std::move(trouble->message));
  trouble ? void(troubled_.insert(node)) : void(troubled_.erase(node));
  // In place, so that its maps are used again.
  Node& known = nodes_[node];
  known.counts = activity->counts;
  known.occupancy = activity->occupancy;
  known.leg_limits = activity->leg_limits;
  known.sum_limits = activity->sum_limits;
  known.waits_for_homes = activity->waits_for_homes;
  known.lacks_room = activity->lacks_room;
  known.is_stepping = activity->is_stepping;
  known.trouble = std::move(trouble);
  known.has_given_up = activity->trouble && activity->trouble->kind != Error::Kind::unavailable;
  unfit_.report(node, activity->unfit);
  if (activity->workload.sector) allotment_.adopt(*activity->workload.sector);
  division_.set_sector(sector());
  division_.report(node, activity->workload, census.view);
  homes_.report(node, activity->shards, census);
  homes_.set_stocked(node, activity->has_rows_enough);
  recounts_.report(node, activity->sums);
  recounts_.note_refused(activity->refused_recounts);
  rolls_.report(node, activity->roll);
}

void Supervisor::retire(NodeId node) {
  unfit_.report(node, std::nullopt);
  troubled_.erase(node);
  division_.forget(node);
  homes_.set_stocked(node, false);
  recounts_.report(node, {});
  rolls_.forget(node);
  const auto gone = nodes_.extract(node);
  if (!gone) return;
  retired_ += gone.mapped().counts;
  if (nodes_.empty() && !wants_tracing()) homes_.clear();
}

void Supervisor::forget(NodeId node) {
  catalog_.forget(node);
  if (traced_ || has_started(node)) homes_.forget(node);
  retire(node);
}

// A job that got done has outlived the crashes before that.
void Supervisor::note_crash(job::Crash crash) {
  crash.at += platform::seconds(clock_.now().time_since_epoch());
  if (is_open() || crash.in_repair) crashes_.add(crash);
}

// This walks all nodes. Among very many, a hurried pulse is hardly sooner than the beat's, so it is seldom
// asked.
bool Supervisor::owes_pulse(const Census& census) {
  const Duration gap = census.pace.gap();
  if (3 * gap > census.pace.beat() && census.now - walked_at_ < gap / 4) return false;
  walked_at_ = census.now;
  return division_.owes_first_cut(census.view) || owes_limits(census.view) ||
         (recounts_.awaits_short_wave(census) && is_surveyed(census)) ||
         rolls_.is_due(census, division_.pools(census.view));
}

bool Supervisor::take_stock(const Census& census) {
  if (is_open()) open_at_ = census.now;
  if (catalog_.refresh(census.view, census.spread())) {
    is_spread_.reset();
    legs_missing_.reset();
    has_mark_risen_ |= keeps_mark() && mark_.raise(catalog_.mark());
    differs_ = recorded_.digest && catalog_.shortfall()[0] == 0 &&
               (*recorded_.digest != digest() || (recorded_.sums && recorded_.sums != sums()));
  }
  if (catalog_.shortfall()[1] > 0 || catalog_.has_thin_legs()) {
    covered_at_.reset();
    return traced_ && owes_pulse(census);
  }
  if (covered_at_) return false;
  covered_at_ = census.now;
  return is_open() || state_ == JobState::repairing;
}

job::Digest Supervisor::digest() const { return catalog_.digest_before(outline_.particle_shards()); }

std::optional<std::uint64_t> Supervisor::sums() const {
  std::optional<std::uint64_t> all;
  for (std::uint32_t shard = outline_.particle_shards(); shard < outline_.shards(); ++shard)
    all = all.value_or(0) + store::outcome_of(shard, catalog_.cover(shard).tally);
  return all;
}

std::optional<std::string> Supervisor::reason_to_fail() const {
  if (crashes_.verdict()) return crashes_.verdict();
  for (const NodeId id : troubled_) {
    const Node& node = nodes_.at(id);
    if (node.trouble && node.trouble->kind != Error::Kind::unavailable) return node.trouble->message;
  }
  if (const auto conflict = catalog_.conflict()) {
    const job::TrajectoryRange range = outline_.trajectories_of(conflict->first);
    if (range.size() == 0) return fmt::format("two runs give different grids: {}", not_deterministic);
    return fmt::format("two runs of particles {} to {} differ by step {}: {}", range.first, range.end - 1,
                       outline_.leg_end(conflict->second), not_deterministic);
  }
  return std::nullopt;
}

bool Supervisor::needs_outcomes() const {
  return catalog_.is_done() && !catalog_.is_confirmed() && recorded_.state == JobState::done &&
         (recomputing_ || differs_ || catalog_.conflict());
}

bool Supervisor::has_unproven_sums() const {
  return recorded_.state == JobState::done && outline_.plan.sum_parts > 0 && !recorded_.sums &&
         !catalog_.is_confirmed();
}

bool Supervisor::may_need_seeds() const {
  return outline_.seeding.listed && (is_open() || recorded_.state == JobState::done) &&
         outline_.engine == TIDEWRIGHT_VERSION;
}

// Done is never taken back: whatever goes wrong with a repair, the nodes that hold the results may return.
std::optional<JobStatus> Supervisor::ending(const Census& census) const {
  if (!is_open()) return std::nullopt;
  if (auto reason = reason_to_fail()) return stopped(JobState::failed, std::move(*reason));
  if (!covered_at_) return std::nullopt;

  // A holder may have died, or been wiped, since it made its claim. So each must speak again, after
  // the last claim came in. That brings in the final counts as well.
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const bool involved = catalog_.has_holdings(node) || has_started(node);
    if (involved && census.view.alive(node) && census.nodes[node].as_of <= *covered_at_) return std::nullopt;
  }
  JobStatus done = status();
  done.state = JobState::done;
  done.reason.clear();
  done.stored_until = time_after(outline_.legs());
  done.digest = digest();
  done.sums = sums();
  if (backed_up_) {
    if (done.digest != backed_up_->digest || (backed_up_->sums && done.sums != backed_up_->sums))
      return stopped(JobState::failed, "its results do not have the digest that its back-up gives");
    done = *backed_up_;
    done.id = recorded_.id;
    done.former_ids = recorded_.former_ids;
  }
  if (done.finished == done.trajectories) return done;
  return stopped(JobState::failed,
                 fmt::format("a bug: every leg is stored, but only {} of {} trajectories ended",
                             done.finished, done.trajectories));
}

JobStatus Supervisor::stopped(JobState state, std::string reason) const {
  JobStatus ended = status();
  ended.state = state;
  ended.reason = std::move(reason);
  ended.stored_until = time_after(legs_stored());
  ended.mark = mark_;
  return ended;
}

void Supervisor::reconcile(const Census& census, const Leave& leave, const SeedSource& seeds,
                           OrdersByNode& orders) {
  traced_ = leave.may_trace && can_be_traced();
  if (!traced_) allotment_.clear();
  division_.set_sector(sector());
  if (catalog_.shortfall()[1] > 0) unstored_at_ = census.now;
  note_headway(census, leave);
  is_counted_ |= leave.informed && !leave.checking;
  is_beyond_repair_ = false;
  if (is_open()) {
    reconcile_open(census, leave, seeds, orders);
  } else if (recorded_.state == JobState::done) {
    reconcile_done(census, leave, seeds, orders);
  } else if (recorded_.state != JobState::deleted) {
    mend_copies(census, leave, orders);
  }
  const bool is_urgent = traced_ || (is_open() && !needs_nodes(census));
  if (recorded_.state != JobState::deleted && leave.informed && (is_urgent || !leave.checking) && !differs_)
    copies_.top_up(catalog_, census, orders);
}

// For a job that is not being traced: what it has stored stays stored twice.
void Supervisor::mend_copies(const Census& census, const Leave& leave, OrdersByNode& orders) {
  const bool was_mending = std::exchange(mending_, catalog_.has_single_copies());
  if (leave.informed && !leave.checking && (mending_ || was_mending))
    copies_.mend(catalog_, homes_, census, false, orders);
}

std::string Supervisor::reason_to_pause(const Census& census, const Leave& leave) const {
  const Blocker found = blocker(census, leave.trouble);
  return found ? found.reason : set_aside_for_;
}

void Supervisor::place_homes(const Census& census, const SeedSource& seeds, OrdersByNode& orders) {
  // With one node no leg could be stored, and every shard would end up there.
  const auto absent =
      std::ranges::count(census.view.members, membership::Standing::absent, &membership::Member::standing);
  if (!traced_ || std::ssize(census.view.members) - absent < 2) return;
  // The job's age may include a wait, hence the bound.
  const Duration age = clock_.now() - submitted_at_;
  const auto legs = static_cast<std::int64_t>(catalog_.totals().legs_traced / outline_.shards_at_once());
  const Duration leg_time_max =
      std::max<Duration>(1min, headway_.run_for() / std::max<std::int64_t>(legs, 1));
  homes_.set_leg_time(std::min(age / std::max<std::int64_t>(legs, 1), leg_time_max));
  if (const std::size_t placed =
          homes_.reconcile(catalog_, census, division_.pools(census.view), seeds, orders);
      placed > 0) {
    log_.info("job {}: gave a home to {} of {} shards, which had none or a crowded one",
              job_id_text(recorded_.id), placed, outline_.shards());
  }
  rolls_.note_homes_placed(census.view);
  if (outline_.plan.sum_parts == 0 || unfit_.blocker(census.view).kind == Blocker::Kind::job) return;
  homes_.recall_hindmost(headway_.still_for(), catalog_, census, seeds, orders);
  const auto pool_of = [&](std::uint32_t member) {
    const std::uint32_t pool = division_.pools(census.view).of_member(member);
    return Recounts::Survey::Pool{division_.survey_of(member), rolls_.is_calling(pool)};
  };
  const job::Occupancy occupied = occupancy(census.view);
  recounts_.reconcile(catalog_, census,
                      {pool_of, occupied.frontier(), occupied.foremost(), headway_.still_for()}, seeds,
                      orders);
}

// A holder may be heard through a relay, and yet reach no disk that has room. Returns whether there were any.
bool Supervisor::retrace_stuck_shards(const Census& census, const Leave& leave) {
  const std::vector<std::uint32_t> stuck =
      copies_.take_stuck(census, is_open() ? Duration() : leave.repaired_at);
  if (stuck.empty() || !leave.trouble.empty()) return false;
  log_.info("job {}: no copy of {} shards can be made, so they are traced again", job_id_text(recorded_.id),
            stuck.size());
  for (const std::uint32_t shard : stuck) homes_.start_afresh(shard);
  return true;
}

void Supervisor::reconcile_open(const Census& census, const Leave& leave, const SeedSource& seeds,
                                OrdersByNode& orders) {
  reason_ = reason_to_pause(census, leave);
  state_ = reason_.empty() ? JobState::running : JobState::paused;
  const bool waits = !traced_ && needs_nodes(census);
  if (state_ == JobState::running && waits) {
    state_ = JobState::queued;
    reason_ = "earlier jobs are being traced";
  }
  if (!leave.informed || waits) return mend_copies(census, leave, orders);
  if (leave.may_move_homes) place_homes(for_placement(census), seeds, orders);
  if (reason_.empty() && homes_.has_holes()) reason_ = being_traced_again;
  copies_.mend(catalog_, homes_, census, catalog_.shortfall()[0] == 0, orders);
  retrace_stuck_shards(census, leave);
  if (reason_.empty() && covered_at_ && leave.ending_is_overdue) reason_ = hard_to_record;
  if (reason_.empty() && copies_.is_overdue(census)) reason_ = hard_to_copy;
  if (reason_.empty() && copies_.is_top_up_stalled(census)) reason_ = hard_to_top_up;
  if (reason_.empty()) reason_ = unfit_.reason(census.view);
  if (reason_.empty()) reason_ = reason_for_standstill(census);
}

void Supervisor::reconcile_done(const Census& census, const Leave& leave, const SeedSource& seeds,
                                OrdersByNode& orders) {
  const auto [missing, short_of_two, short_of_three] = catalog_.shortfall();
  if (missing == 0 || !leave.informed) holed_at_ = hindered_since_ = std::nullopt;
  if (leave.informed && !leave.checking && (is_as_confirmed() || catalog_.is_confirmed()))
    copies_.compare_leftovers(catalog_, census, orders);
  const bool lacks_third = catalog_.wanted() > 2 && short_of_three > 0;
  if (short_of_two == 0 && (differs_ || ((!leave.deed_is_safe || leave.lacks_seed_copies) && !lacks_third))) {
    traced_ = recomputing_ = false;
    state_ = JobState::repairing;
    reason_ = differs_ ? "the nodes hold other results than those that were confirmed: bring back those that "
                         "held the job when it was done"
              : leave.trouble.empty() ? fmt::format("its {} not yet on {} nodes' disks",
                                                    leave.deed_is_safe ? "seeds are" : "record is",
                                                    catalog_.wanted() > 2 ? "three" : "two")
                                      : leave.trouble;
    return;
  }
  if (short_of_two == 0) {
    if (state_ == JobState::repairing) copies_.note_mended();
    traced_ = recomputing_ = false;
    state_ = lacks_third ? JobState::repairing : JobState::done;
    reason_ = !lacks_third ? ""
              : census.ring.size() < catalog_.wanted()
                  ? too_few_nodes_for(catalog_.wanted(), census.ring.size())
              : copies_.is_top_up_stalled(census)
                  ? hard_to_top_up
                  : "some results have only two living copies, and are being copied";
    if (leave.spare_time && short_of_three > 0 && covered_at_ && census.now - *covered_at_ > spares_after)
      copies_.add_spares(catalog_, census, orders);
    return;
  }

  state_ = JobState::repairing;
  if (!leave.informed || (leave.checking && !recomputing_)) {
    reason_ = checking_disks;
    return;
  }
  reason_ = reason_to_pause(census, leave);
  if (!reason_.empty() && missing > 0) {
    if (census.now - std::exchange(hindered_at_, census.now) > unhindered_after || !hindered_since_)
      hindered_since_ = census.now;
    is_beyond_repair_ = census.now - *hindered_since_ > beyond_repair_after;
  }
  if (reason_.empty() && missing == 0 && is_any_checking(census)) reason_ = checking_disks;
  if (reason_.empty()) {
    reason_ =
        missing > 0 ? being_traced_again : "some results have only one living copy, and are being copied";
  }
  if (missing > 0 && !holed_at_) holed_at_ = census.now;
  if (holed_at_ && census.now - *holed_at_ >= census.grace()) recomputing_ = true;
  if (leave.may_move_homes) place_homes(for_placement(census), seeds, orders);
  copies_.mend(catalog_, homes_, census, false, orders);
  recomputing_ |= retrace_stuck_shards(census, leave);
}

double Supervisor::time_after(std::uint32_t legs) const {
  return outline_.timeline.time_at(legs == 0 ? 0 : outline_.leg_end(legs - 1));
}

double Supervisor::stored_until() const {
  return time_after(keeps_mark() ? std::min(legs_stored(), durable_mark_.legs) : legs_stored());
}

void Supervisor::count_stored(JobStatus& status) const {
  const Catalog::Totals& totals = catalog_.totals();
  status.steps = totals.steps;
  status.endings = totals.endings;
  status.stored_bytes = totals.bytes;
  status.finished = 0;
  for (const auto& [reached, reach] : totals.by_reached) status.finished += reach.finished;
  status.stored_until = stored_until();
  status.share_done = static_cast<double>(totals.legs_traced) / outline_.shards() / outline_.legs();
}

// Beyond those that are stored.
std::uint64_t Supervisor::steps_left_at_most() const {
  const auto step_at = [&](std::uint32_t leg) { return leg == 0 ? 0 : outline_.leg_end(leg - 1); };
  auto by_reached = catalog_.totals().by_reached;
  for (std::uint32_t of_sums = outline_.particle_shards(); of_sums < outline_.shards(); ++of_sums)
    --by_reached[catalog_.cover(of_sums).reached].shards;
  std::uint64_t steps = 0;
  for (const auto& [reached, reach] : by_reached) {
    const std::uint64_t trajectories =
        std::min(reach.shards * outline_.plan.shard_size, recorded_.trajectories);
    steps += (trajectories - reach.finished) * (outline_.timeline.steps - step_at(reached));
  }
  return steps;
}

JobStatus Supervisor::progress() const {
  JobStatus status = recorded_;
  count_stored(status);
  status.elapsed_s = platform::seconds(clock_.now() - submitted_at_);

  for (const auto& [id, text] : printed_) status.printed += fmt::format("--- node {} ---\n{}\n", id, text);
  status.counts = retired_;
  for (const auto& [id, node] : nodes_) status.counts += node.counts;
  // Steps that no chunk accounts for may just not be sealed yet. Only those beyond all possible need are
  // waste.
  status.steps_repeated =
      status.counts.steps - std::min(status.counts.steps, status.steps + steps_left_at_most());
  return status;
}

JobStatus Supervisor::status() const {
  const bool repairing = recorded_.state == JobState::done && state_ == JobState::repairing;
  if (recorded_.state == JobState::failed || recorded_.state == JobState::cancelled) {
    JobStatus status = recorded_;
    status.mark = mark_;
    // The record has only what the nodes that were up held as the job ended.
    if (is_counted_) count_stored(status);
    const double start = outline_.timeline.start;
    if (std::abs(stored_until() - start) < std::abs(status.stored_until - start))
      status.stored_until = stored_until();
    return status;
  }
  if (!is_open() && !repairing) return recorded_;
  JobStatus status = progress();
  if (repairing) {
    const JobStatus stored = std::exchange(status, recorded_);
    status.stored_until = stored.stored_until;
    status.share_done = stored.share_done;
  } else {
    status.share_stepped = forecast_.share_stepped();
    status.seconds_left = forecast_.seconds_left();
  }
  status.state = state_;
  status.reason = reason_;
  return status;
}

// Unless the job has been done this walks all its shards, so it is asked only on behalf of clients.
std::uint64_t Supervisor::legs_missing() const {
  if (recorded_.state == JobState::done) return legs_in_all() - catalog_.totals().legs_traced;
  if (!legs_missing_) {
    std::vector<HighWaterMark::Held> held(outline_.shards());
    for (std::uint32_t shard = 0; shard < held.size(); ++shard)
      held[shard] = {catalog_.cover(shard).first_missing, catalog_.cover(shard).legs_traced};
    legs_missing_ = mark_.legs_missing(outline_.shards(), 0, held);
  }
  return *legs_missing_;
}

bool Supervisor::lacks_third_place(const Census& census) const {
  const store::Spread living = census.ring.living_spread();
  if (state_ != JobState::done || catalog_.wanted() <= 2 || living == census.spread()) return false;
  if (!is_spread_ || is_spread_->second != census.view.version)
    is_spread_ = {catalog_.is_spread(census.view, living), census.view.version};
  return !is_spread_->first;
}

JobStatus Supervisor::status(const Census& census) const {
  JobStatus told = status();
  const Catalog::Totals& totals = catalog_.totals();
  Shortage shortage{.is_beyond_repair = is_beyond_repair_};
  if (keeps_mark()) told.mark = mark_;
  // What a running job lacks is being traced.
  if (state_ != JobState::running) shortage.missing = legs_missing();
  shortage.lacks_third_place = lacks_third_place(census);
  if (shortage.lacks_third_place) told.reason = in_two_places;
  // A running job's latest chunks always have copies on their way.
  if (state_ != JobState::running || copies_.is_overdue(census) || copies_.is_top_up_stalled(census))
    shortage.under_replicated = totals.legs_short;
  if (is_counted_ || state_ == JobState::done) told.shortage = shortage;
  return told;
}

bool Supervisor::is_surveyed(const Census& census) const {
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && census.nodes[node].as_of < survey_began_at_) return false;
  return true;
}

job::Occupancy Supervisor::occupancy(const membership::View& view) const {
  job::Occupancy all;
  for (const auto& [id, node] : nodes_)
    if (view.alive(id)) all.add(node.occupancy);
  return all;
}

job::LegLimits Supervisor::leg_limits(const membership::View& view) const {
  // No leg's sums balance until every shard is through it. So if shards take turns, they must not wait for
  // sums.
  const bool take_turns = homes_.lacks_room() || std::ranges::any_of(nodes_, [&](const auto& entry) {
                            return entry.second.lacks_room && view.alive(entry.first);
                          });
  job::LegLimits limits;
  for (const auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    for (const auto& [member, leg] : node.leg_limits) job::lower(limits, member, leg);
    for (const auto& [member, leg] : node.sum_limits)
      job::lower(limits, member, take_turns ? outline_.legs() : leg);
  }
  return limits;
}

// Short legs would otherwise advance only a few for each beat.
bool Supervisor::owes_limits(const membership::View& view) const {
  return std::ranges::any_of(nodes_, [](const auto& entry) { return entry.second.waits_for_homes; }) &&
         leg_limits(view) != limits_sent_;
}

job::Pulse Supervisor::pulse(const Census& census) {
  if (is_surveyed(census)) survey_began_at_ = census.now;
  job::Pulse pulse{.pools = division_.review(for_placement(census), unfit_.is_any(census.view))};
  pulse.still_s = static_cast<std::uint32_t>(headway_.still_for() / 1s);
  pulse.occupancy = occupancy(census.view);
  pulse.summing = recounts_.summing(catalog_, census.view);
  pulse.rolls = rolls_.for_pulse(census, division_.pools(census.view));
  pulse.leg_limits = limits_sent_ = leg_limits(census.view);
  return pulse;
}

}  // namespace tidewright::control

#include "control/coordinator/coordinator.hpp"

#include "control/coordinator/disk_room.hpp"
#include "control/coordinator/job_queue.hpp"
#include "control/coordinator/uncounted.hpp"

namespace tidewright::control {
namespace {

constexpr Duration yield_after = 1s;  // without a write to the registry
constexpr Duration registry_lost_after = 3s;
constexpr Duration stragglers_within = 1500ms;  // of the last node to join, after a restart of the cluster
constexpr Duration forming_max = 3s, informed_within = 10s;
constexpr Duration filing_awaited_for = 1s;
constexpr Duration spares_after = 3s;  // of the last repair

// Nodes are told a stopped job's latest mark, since they answer its readers when there is no coordinator.
JobStatus with_mark(JobStatus status, const Supervisors& supervisors) {
  if (is_stopped(status.state)) status.mark = supervisors.at(status.id).mark();
  return status;
}

}  // namespace

Coordinator::Coordinator(platform::Platform platform, Watch& watch, Links& links, membership::Member self,
                         Epoch epoch, membership::View inherited, Duration inherited_strain,
                         const Renewal& renewal)
    : platform_(platform),
      watch_(watch),
      links_(links),
      self_(std::move(self)),
      epoch_(epoch),
      inherited_(std::move(inherited)),
      inherited_strain_(inherited_strain),
      nodes_moved_(renewal.nodes_expected),
      tenure_(platform, watch, epoch, self_.incarnation),
      roster_(platform.clock, tenure_, watch, self_,
              [this](Roster::Joined joined) { on_join(std::move(joined)); }),
      book_(
          platform, tenure_, watch, [this](const JobRecord& record) { on_record(record); },
          [this] { pulse_soon(); }),
      marks_(
          platform.log, tenure_, watch, [this](JobId id) { on_mark(id); }, [this] { pulse_soon(); }),
      pulsed_at_(platform.clock.now()),
      pulse_alarm_(platform.clock.alarm([this] { pulse(); })),
      vigil_alarm_(platform.clock.alarm([this] {
        keep_vigil();
        if (is_loaded()) desk_->poll();
      })) {
  pulse_alarm_->set(0s);
}

void Coordinator::on_join(Roster::Joined joined) {
  if (!nodes_) {
    nodes_.emplace(platform_, watch_, links_, static_cast<Listener&>(*this), epoch_, roster_.addresses(),
                   self_.address, std::exchange(inherited_, {}));
    nodes_->presume_strain(inherited_strain_);
    disks_.emplace(platform_, tenure_, links_, roster_, *nodes_, nodes_moved_, [this] { pulse_soon(); });
    deeds_.emplace(platform_.log, links_, book_, *nodes_, seeds_, sites_, *disks_);
    desk_.emplace(platform_, links_, tenure_, roster_, book_, *nodes_, *disks_, *deeds_, seeds_, sites_,
                  supervisors_, outlook_);
    began_at_ = busy_at_ = watch_.now();
    book_.tick();
    marks_.load();
    disks_->tick();
  }
  nodes_->extend(roster_.addresses());
  for (auto& [node, member] : joined) {
    // A request left by an earlier process at this address must not unseat this one.
    if (member.address == self_.address) member = self_;
  }
  if (!joined.empty()) platform_.log.info("let in {} of {} nodes", joined.size(), roster_.addresses().size());
  nodes_->join(std::move(joined));
  pulse_soon();
}

void Coordinator::on_record(const JobRecord& record) {
  const JobId id = record.status.id;
  if (record.dropped) return;
  if (const auto known = supervisors_.find(id); known != supervisors_.end()) {
    known->second.set_record(record);
  } else if (record.status.state != JobState::deleted) {
    if (informed_ && record.is_open()) unfiled_[id] = watch_.now();
    const double age_s = platform_.clock.calendar_seconds() - record.status.submitted_at;
    const auto age = std::chrono::duration<double>(std::clamp(age_s, 0.0, 1e9));
    supervisors_.try_emplace(id, record, std::chrono::duration_cast<Duration>(age), platform_.clock,
                             platform_.log);
    marks_.inform(supervisors_.at(id));
    if (const auto held = unclaimed_.extract(id)) {
      for (const auto& [key, holdings] : held.mapped()) on_holdings(key.first, {id, key.second}, holdings);
    }
  }
  if (!record.is_open()) announce(with_mark(record.status, supervisors_));
  pulse_soon();
  desk_->poll();
}

void Coordinator::on_mark(JobId id) {
  if (!supervisors_.contains(id)) return;
  marks_.inform(supervisors_.at(id));
  if (const JobStatus& status = book_.find(id)->status; is_stopped(status.state))
    nodes_->editor().post(with_mark(status, supervisors_));
}

void Coordinator::on_bundle(Bundle bundle) {
  if (!is_loaded()) return;
  for (const Report& report : bundle.reports) {
    on_report(report, bundle.relay);
    has_accusations_ |= !report.accused.empty() || (report.urgent && report.lateness.stalled > stalled_max);
  }
  // Judging walks all nodes, and among thousands nearly every bundle may accuse somebody.
  const platform::Instant now = platform_.clock.now();
  if (has_accusations_ && now - judged_at_ >= 20us * nodes_->alive()) {
    has_accusations_ = false;
    judged_at_ = now;
    if (nodes_->judge()) pulse_soon();
  }
  // Each report has only so much of an inventory, and the next follows the next pulse.
  if (nodes_->owes_orders() || (!informed_ && nodes_->any_telling())) pulse_soon();
  if (!informed_ && nodes_->all_ready() && !std::exchange(told_ready_, true)) pulse_soon();
  take_stock();
  const auto is_confirming = [this](const auto& job) { return desk_->is_confirming(job.first); };
  if (!std::exchange(deeds_changed_, false) && std::ranges::none_of(unfiled_, is_confirming)) return;
  desk_->poll();
  if (!unfiled_.empty()) pulse_soon();
}

void Coordinator::on_report(const Report& report, NodeId relay) {
  for (const job::Crash& crash : report.crashes) on_crash(crash);
  if (!nodes_->on_report(report, relay)) return;
  roster_.recall(report.disk.unheeded);
  const bool had_told = nodes_->census().nodes[report.node].has_told_notes;
  if (nodes_->on_inventory(report)) {
    report.inventory.for_each_shard(
        [&](auto key, const auto& holdings) { on_holdings(report.node, key, holdings); });
  }
  disks_->on_report(report, !had_told && nodes_->census().nodes[report.node].has_told_notes);
  // Most jobs ended long ago, and a report says nothing of those.
  for (const job::Activity& activity : report.activities) started_.insert(activity.job);
  std::erase_if(started_, [this](JobId id) { return !supervisors_.contains(id); });
  const Census census = nodes_->census();
  for (const JobId id : started_) {
    const auto activity = std::ranges::find(report.activities, id, &job::Activity::job);
    const auto trouble = report.store_troubles.find(id);
    supervisors_.at(id).report(report.node, activity == report.activities.end() ? nullptr : &*activity,
                               trouble == report.store_troubles.end() ? nullptr : &trouble->second, census);
  }
  std::erase_if(started_, [this](JobId id) { return !supervisors_.at(id).has_any_started(); });
}

void Coordinator::on_holdings(NodeId node, InventoryDelta::Key key,
                              const std::vector<store::Holding>& holdings) {
  const auto [id, shard] = key;
  deeds_changed_ |= shard == deed_shard;
  if (shard == deed_shard) {
    const store::Filed filed = filed_in(holdings);
    marks_.copies().report(node, id, filed);
    if (supervisors_.contains(id) && filed.legs_stored > supervisors_.at(id).mark().legs) on_mark(id);
    return deeds_->report(node, id, filed);
  }
  if (seeds_.report(node, key, holdings, watch_.now())) return;
  if (const auto supervisor = supervisors_.find(id); supervisor != supervisors_.end())
    return supervisor->second.catalog().replace(node, shard, holdings);
  auto& held = unclaimed_[id];
  held[{node, shard}] = holdings;
  if (holdings.empty()) held.erase({node, shard});
  if (held.empty()) unclaimed_.erase(id);
}

void Coordinator::on_deed(FetchedDeed fetched) {
  if (deeds_) deeds_->on_fetched(std::move(fetched));
}

void Coordinator::on_list(store::DiskList list) {
  if (is_loaded()) disks_->on_fetched(std::move(list));
}

void Coordinator::on_crash(const job::Crash& crash) {
  if (const auto supervisor = supervisors_.find(crash.job); supervisor != supervisors_.end())
    supervisor->second.note_crash(crash);
}

void Coordinator::on_request(platform::Peer from, Request request) {
  if (const auto* last_words = std::get_if<ask::Crashed>(&request.question); last_words && is_loaded()) {
    on_crash(last_words->crash);
    pulse_soon();
    return links_.reply(from, Reply{request.number, true, 0, self_.address, Accepted{}});
  }
  if (is_loaded()) return desk_->on_request(from, std::move(request));
  const Error starting{Error::Kind::unavailable, "the cluster is still starting"};
  links_.reply(from, Reply{request.number, false, 0, self_.address, starting});
}

Result<> Coordinator::check_room(const ask::UploadSeeds& piece) const {
  return informed_ ? check_upload(piece, room_for(piece.copies, nodes_->census(), supervisors_)) : Result<>();
}

void Coordinator::on_new_incarnation(NodeId node) {
  for (auto& [id, supervisor] : supervisors_) supervisor.forget(node);
  for (auto& [id, held] : unclaimed_)
    held.erase(held.lower_bound({node, 0}), held.lower_bound({node + 1, 0}));
  disks_->doubt();
  deeds_->forget(node);
  seeds_.forget(node);
}

void Coordinator::on_standing_change(NodeId node) {
  if (!nodes_->view().alive(node)) disks_->doubt();
  for (auto& [id, supervisor] : supervisors_) supervisor.catalog().on_standing_change(node);
}

void Coordinator::on_hosts_change() {
  for (auto& [id, supervisor] : supervisors_) supervisor.catalog().on_hosts_change();
}

void Coordinator::pulse_soon() {
  if (!nodes_ || std::exchange(hurrying_, true)) return;
  const Duration gap = nodes_->census().pace.gap();
  pulse_alarm_->set(std::max<Duration>(0s, pulsed_at_ + gap - platform_.clock.now()));
}

// Its own duties can make it late for a moment, and would do the same to a successor.
bool Coordinator::is_slow() const {
  return nodes_ && nodes_->own_lateness_lasted() > 10 * nodes_->census().pace.gap() + 500ms;
}

// It keeps its period when pulses are slowed down: clients' answers are confirmed by it, and successors judge
// it.
void Coordinator::keep_vigil() {
  const Pace pace = nodes_ ? nodes_->census().pace : Pace{.busy = true};
  const Duration period = std::clamp<Duration>(pace.usual_beat(), busy_ ? 200ms : 400ms, 500ms);
  vigil_alarm_->set(period * 9 / 8);  // a pulse mostly comes first
  tenure_.keep_vigil(
      {.period = period,
       .side = nodes_ ? nodes_->side() : Side(),
       .nodes = pace.nodes,
       .yielding = is_slow() || book_.cannot_load() || tenure_.cannot_write() || book_.cannot_write(),
       .strain = own_strain_});
}

void Coordinator::pulse() {
  const Pace pace = nodes_ ? nodes_->census().pace : Pace{.busy = true};
  pulsed_at_ = platform_.clock.now();
  pulse_alarm_->set(pace.beat());
  const bool cannot_write = tenure_.cannot_write() || book_.cannot_write();
  keep_vigil();
  tenure_.call_roll();
  roster_.tick();
  if (nodes_) book_.tick();
  if (nodes_) marks_.load();
  if (nodes_) disks_->tick();
  hurrying_ = false;
  if (!is_loaded()) return;

  hurrying_ = true;  // this pulse carries whatever is decided on the way
  nodes_->judge();
  follow_roster();
  look_around();
  sites_.survey(nodes_->census());
  if (disks_->knows_jobs()) deeds_->restore();
  take_stock();
  marks_.write(supervisors_, book_, *nodes_);
  OrdersByNode orders = disks_->knows_jobs() ? reconcile() : OrdersByNode();

  Beat beat{.coordinator = self_.incarnation,
            .yielding = is_slow() || cannot_write || tenure_.unanswered_for() > yield_after + pace.slack,
            .informed = informed_,
            .knows_jobs = disks_->knows_jobs()};
  std::vector<Nodes::Definition> definitions;
  for (auto& [id, supervisor] : supervisors_) {
    if (!supervisor.is_traced() || !beat.knows_jobs) continue;
    beat.traced.push_back({supervisor.status(), supervisor.pulse(nodes_->census())});
    beat.traced.back().status.printed.clear();
    // To fetch definitions for absent nodes too would keep pushing seeds out of the book's cache.
    if (supervisor.have_all_started(nodes_->view())) continue;
    if (SharedBytes bytes = book_.definition(id)) {
      const auto is_awaited_by = [this, job = &supervisor](NodeId node) {
        return !job->has_started(node) && job->is_meant_for(node, nodes_->view());
      };
      definitions.push_back({id, std::move(bytes), is_awaited_by});
    }
  }
  is_tracing_ = informed_ && !beat.traced.empty();
  if (!beat.traced.empty()) nodes_->sample_load();
  const auto concerns = [this, census = nodes_->census()](JobId id, NodeId node) {
    return supervisors_.at(id).concerns(node, census);
  };
  nodes_->send_pulses(std::move(beat), concerns, definitions, std::move(orders), busy_);
  pulse_alarm_->set(nodes_->census().pace.beat());
  hurrying_ = false;
  desk_->poll();
}

void Coordinator::follow_roster() {
  nodes_->follow(roster_);
  nodes_->seat(roster_, is_tracing_);
  const std::vector<membership::Member>& members = nodes_->view().members;
  const std::function end_of_places = [this] {
    std::uint64_t end = 0;
    for (const auto& [id, job] : supervisors_) end = std::max(end, job.place() + 1);
    return end;
  };
  // A record that is damaged has no place just now, and a successor may read it.
  const std::function end_of_all_places = [&] {
    return book_.damaged().empty() ? end_of_places() : ~std::uint64_t{0};
  };
  for (NodeId node = 0; node < members.size(); ++node) {
    if (nodes_->view().alive(node)) roster_.note_process(node, members[node].incarnation, end_of_all_places);
    if (members[node].service == membership::Service::forgotten)
      roster_.note_disk(node, 0, end_of_places);
    else if (nodes_->view().alive(node) && members[node].disk != 0)
      roster_.note_disk(node, members[node].disk, end_of_places);
    if (members[node].service_serial == roster_.service_serial(node)) continue;
    membership::Member member = members[node];
    member.service_serial = roster_.service_serial(node);
    nodes_->editor().post(node, std::move(member));
  }
}

// Whether every job, end and deletion would outlive the registry without the disks that are away.
bool Coordinator::is_all_noted() const {
  const auto is_noted = [this](const auto& job) {
    return job.second.state() == JobState::deleted ||
           deeds_->safety(job.first).suffices(job.second.outline().copies);
  };
  return desk_->notes_of_deletions(last_deletion_) >= 2 && book_.damaged().empty() &&
         std::ranges::all_of(supervisors_, is_noted) && deeds_->stranded().empty();
}

void Coordinator::look_around() {
  const Census census = nodes_->census();
  const Duration tenure = census.now - began_at_;
  if (!informed_) {
    const bool all_here = nodes_->alive() == census.pace.nodes;
    const bool quiet = census.now - nodes_->last_join_at() > stragglers_within &&
                       (nodes_->alive() * 2 > census.pace.nodes || tenure > stragglers_within);
    // Newcomers to a cluster that has been running all along are no sign of more to come.
    std::size_t inherited = 0;
    for (NodeId node = 0; node < census.nodes.size(); ++node)
      inherited += census.view.alive(node) && census.nodes[node].joined_at == 0s ? 1 : 0;
    const bool was_running = 4 * inherited >= 3 * nodes_->alive() && inherited > 2;
    informed_ = (nodes_->all_ready() && (all_here || quiet || was_running)) ||
                (tenure > informed_within + census.pace.strain && !nodes_->any_telling());
    if (informed_) platform_.log.info("{} of {} nodes have reported", nodes_->alive(), census.pace.nodes);
  }
  outlook_.forming = !informed_ && (tenure < forming_max || nodes_->any_telling());
  outlook_.gathering =
      !informed_ || nodes_->any_checking() || census.now - nodes_->last_join_at() < stragglers_within;
  deeds_->review();
  disks_->review({.is_informed = informed_,
                  .is_gathering = outlook_.gathering,
                  .is_behind = deeds_->is_any_returning(),
                  .is_reviving = deeds_->is_any_reviving(),
                  .is_all_noted = [this] { return is_all_noted(); }});
  outlook_.registry_lost = tenure_.unanswered_for() > registry_lost_after + census.pace.slack;
  std::string trouble = outlook_.registry_lost ? no_quorum : disks_->trouble();
  if (trouble.empty()) trouble = nodes_->trouble();
  if (trouble != outlook_.trouble) platform_.log.warn(trouble.empty() ? "jobs can run again" : trouble);
  outlook_.trouble = std::move(trouble);
}

void Coordinator::take_stock() {
  if (!disks_->knows_jobs()) return;
  const Census census = nodes_->census();
  for (auto& [id, supervisor] : supervisors_) {
    if (supervisor.take_stock(census)) pulse_soon();
    if (book_.is_busy(id)) continue;
    const auto ending = supervisor.ending(census);
    if (!ending) continue;
    if (ending->state == JobState::failed) {
      book_.stop(*ending, uncounted_disks(supervisor, roster_, census), [](Result<>) {});
    } else if (deeds_->spread_ending(supervisor, *ending)) {
      book_.end(
          *ending, [](Result<>) {}, supervisor.catalog().outcomes());
    }
  }
}

// What a job needs from the registry, and must have on the nodes.
void Coordinator::provide_for(Supervisor& job) {
  const JobId id = job.id();
  if (informed_) deeds_->spread(job);
  if (job.needs_outcomes() || job.has_unproven_sums()) {
    if (const SharedBytes outcomes = book_.outcomes(id)) job.catalog().confirm(*outcomes);
  }
  if (job.wants_tracing() && seeds_.has_lacked(id, watch_.now())) {
    return job.set_loss(
        "no living node has part of the job's seed file, so what is not stored cannot be traced: start the "
        "nodes that are away, or submit it again");
  }
  const char* lost = !job.wants_tracing()                                         ? nullptr
                     : book_.has_lost(keys::definition(id))                       ? "definition"
                     : job.needs_outcomes() && book_.has_lost(keys::outcomes(id)) ? "checksums"
                                                                                  : nullptr;
  job.set_loss(lost == nullptr
                   ? ""
                   : fmt::format("etcd has lost the job's {}, so what no living node has stored cannot "
                                 "be traced: start the nodes that are away, or submit it again",
                                 lost));
}

OrdersByNode Coordinator::reconcile() {
  const Census census = nodes_->census();
  Supervisor::Leave leave{.informed = informed_,
                          .checking = nodes_->any_checking(),
                          .spare_time = census.now - busy_at_ > spares_after && nodes_->alive() > 2,
                          .trouble = outlook_.trouble};
  // In a crowd it may be long in hearing of a successor, and would take the nodes that follow that one for
  // lost.
  const bool may_move_homes = census.pace.strain == 0s || tenure_.unanswered_for() < census.pace.strain / 2;
  std::multimap<std::uint64_t, JobId> by_place;  // restored jobs may share one
  std::uint64_t unrepaired = 0;
  for (const auto& [id, supervisor] : supervisors_) {
    by_place.emplace(supervisor.place(), id);
    if (supervisor.catalog().is_done()) unrepaired += supervisor.catalog().shortfall()[1];
  }
  if (unrepaired < std::exchange(unrepaired_, unrepaired)) repaired_at_ = census.now;
  leave.repaired_at = repaired_at_;

  OrdersByNode orders;
  std::set<JobId> traced = choose_traced(supervisors_, true, census, outlook_.trouble);
  traced.merge(choose_traced(supervisors_, false, census, outlook_.trouble));
  if (informed_) allot_sectors(supervisors_, traced, census);
  if (!outlook_.gathering) {
    seeds_.sweep(
        [this](JobId id) {
          return book_.has(id) || deeds_->is_returning(id) || deeds_->is_on_a_living_node(id);
        },
        census, orders);
  }
  busy_ = false;
  for (const auto& [place, id] : by_place) {
    Supervisor& supervisor = supervisors_.at(id);
    provide_for(supervisor);
    leave.may_trace = traced.contains(id);
    // One that is done could no longer be withdrawn.
    if (unfiled_.contains(id) && !desk_->may_strand_seeds(supervisor) &&
        ((deeds_->is_safe(id) && !desk_->is_confirming(id)) ||
         census.now - unfiled_.at(id) > filing_awaited_for))
      unfiled_.erase(id);
    leave.may_move_homes = may_move_homes && !unfiled_.contains(id);
    leave.ending_is_overdue = supervisor.is_open() && deeds_->overdue_ending(id);
    leave.deed_is_safe =
        supervisor.catalog().is_done() && deeds_->safety(id).copies >= supervisor.outline().copies;
    seeds_.recount(id, census);
    if (informed_ && supervisor.state() != JobState::deleted)
      seeds_.spread(id, supervisor.outline(), leave.checking && !supervisor.can_be_traced(), census, orders);
    const auto seed_copies =
        supervisor.may_need_seeds() ? seeds_.shortfall(id, supervisor.outline(), census.now) : std::nullopt;
    leave.lacks_seed_copies = seed_copies > 0U && seed_copies < supervisor.outline().copies;
    if (seed_copies == 0U && informed_ && !leave.checking)
      seeds_.recall(id, supervisor.outline(), census, orders);
    supervisor.reconcile(
        census, leave,
        [&](std::uint32_t shard) {
          return seeds_.holders(supervisor.id(), supervisor.outline(), shard, census);
        },
        orders);
    busy_ |= !has_ended(supervisor.state());
    // A job that cannot move may stay so for good, and must not hold back the spares of others.
    if (supervisor.state() == JobState::repairing &&
        (!informed_ || leave.checking || supervisor.catalog().has_single_copies()))
      busy_at_ = census.now;
    const bool unsure = supervisor.state() == JobState::repairing && outlook_.forming;
    if (!unsure && !nodes_->editor().has_posted(id, supervisor.state(), supervisor.reason())) {
      announce(supervisor.status());
    }
    if (supervisor.state() == JobState::deleted && supervisor.catalog().is_empty()) supervisors_.erase(id);
  }
  return orders;
}

void Coordinator::announce(const JobStatus& status) {
  if (informed_) {
    platform_.log.info("job {} is {}{}{}", job_id_text(status.id), name_of(status.state),
                       status.reason.empty() ? "" : ": ", status.reason);
  }
  nodes_->editor().post(status);
  if (status.state == JobState::deleted) last_deletion_ = nodes_->editor().version();
}

}  // namespace tidewright::control

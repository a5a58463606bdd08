#include "control/worker.hpp"

#include <algorithm>

#include "base/at_work.hpp"
#include "store/seeds.hpp"

namespace tidewright::control {

void Worker::obey(const Pulse& pulse, const Directive& directive) {
  for (const JobId id : directive.definitions) {
    const auto found = pulse.definitions.find(id);
    if (found != pulse.definitions.end() && !started_.contains(id)) remember(id, found->second);
  }
  start_and_stop(pulse.beat, directive);
  release_inventory(pulse.beat);
  if (std::exchange(erased_as_of_, bulletin_.version()) != bulletin_.version()) erase_deleted();
  count_noted();
  if (store_.has_read_deeds() && std::exchange(buried_as_of_, bulletin_.version()) != bulletin_.version()) {
    for (const JobId job : bulletin_.deleted())
      if (is_deleted_here(job)) store_.bury(job, bulletin_.tombstone(job).affirmed);
  }

  const std::size_t nodes = bulletin_.view()->members.size();
  for (const auto& [job, shard] : directive.orders.abandon) {
    if (started_.contains(job)) tracer_.abandon(job, shard);
    if (seed_fetchers_.contains(job)) seed_fetchers_.at(job).abandon(shard);
  }
  for (const ledger::TraceOrder& order : directive.orders.trace) {
    const auto job = started_.find(order.job);
    if (job != started_.end() && order.shard < job->second->shards() && order.first_leg < order.end_leg &&
        order.end_leg <= job->second->legs()) {
      seed_fetchers_.contains(order.job) && order.shard < job->second->particle_shards()
          ? seed_fetchers_.at(order.job).take(order)
          : trace(order);
    }
  }
  for (const store::CopyOrder& order : directive.orders.copy) {
    if (order.to < nodes) store_.copy(order);
  }
  for (const JobId job : directive.orders.unseed) store_.drop_seeds(job);
  for (const Traced& traced : pulse.beat.traced) {
    const AtWork at_work(traced.status.id);
    if (started_.contains(traced.status.id)) tracer_.hear(traced.status.id, traced.pulse);
  }
}

void Worker::trace(ledger::TraceOrder order) {
  const AtWork at_work(order.job);
  if (order.outcome) store_.expect({order.job, order.shard, order.end_leg - 1}, *order.outcome);
  tracer_.trace(std::move(order));
}

std::vector<job::Activity> Worker::activities() {
  std::vector<job::Activity> all = tracer_.activities();
  for (job::Activity& activity : all)
    if (seed_fetchers_.contains(activity.job)) seed_fetchers_.at(activity.job).add_to(activity);
  return all;
}

void Worker::remember(JobId id, ByteView definition) {
  if (std::ranges::find(remembered_, id, &Remembered::id) != remembered_.end()) return;
  job::SharedJob job = decode_definition(definition);
  if (job == nullptr || job->engine != TIDEWRIGHT_VERSION) return;
  remembered_.push_back({id, std::move(job), definition.size()});
  std::size_t bytes = 0;
  for (const Remembered& each : remembered_) bytes += each.bytes;
  for (; bytes > definition_bytes_max && remembered_.size() > 1; remembered_.pop_front()) {
    bytes -= remembered_.front().bytes;
  }
}

void Worker::start_and_stop(const Beat& beat, const Directive& directive) {
  // To stop a repair loses all that it has traced.
  std::erase_if(repairs_, [&](JobId job) { return beat.informed || bulletin_.is_deleted(job); });
  std::set<JobId> wanted(repairs_.begin(), repairs_.end());
  for (const Traced& each : beat.traced) {
    if (!directive.jobs.contains(each.status.id)) continue;  // a relay has its whole group's
    const bool is_repair = each.status.state == JobState::repairing || each.status.state == JobState::done;
    if (wanted.insert(each.status.id).second && is_repair) repairs_.push_back(each.status.id);
  }
  AtWork::set_repairs(repairs_);
  std::erase_if(started_, [&](const auto& job) {
    if (wanted.contains(job.first)) return false;
    log_.info("job {}: stopping", job_id_text(job.first));
    seed_fetchers_.erase(job.first);
    tracer_.stop(job.first);
    store_.stop(job.first);
    return true;
  });
  for (const Remembered& known : remembered_) {
    if (!wanted.contains(known.id) || !started_.emplace(known.id, known.job).second) continue;
    log_.info("job {}: starting", job_id_text(known.id));
    const AtWork at_work(known.id);
    tracer_.start(known.id, known.job);
    if (known.job->seeding.listed)
      seed_fetchers_.try_emplace(known.id, store_, known.job, std::bind_front(&Worker::trace, this));
  }
}

// A deed that the tombstone spares keeps the job on this node, until the coordinator has it back.
bool Worker::is_deleted_here(JobId job) const {
  if (!bulletin_.is_deleted(job)) return false;
  const Tombstone tombstone = bulletin_.tombstone(job);
  if (!store_.has_read_deeds()) return !tombstone.is_from_notes;
  const auto deed = store_.deeds().find(job);
  return deed == store_.deeds().end() || !tombstone.spares(deed->second.stamp);
}

// Only on a tombstone: a job that is merely unknown might mean that the registry has been lost.
void Worker::erase_deleted() {
  for (const JobId job : store_.jobs()) {
    if (is_deleted_here(store::seeds_id(job))) store_.erase(job);
    if (!is_deleted_here(job) || started_.contains(job)) continue;
    log_.info("job {}: erasing, since it was deleted", job_id_text(job));
    store_.erase(job);
  }
  std::erase_if(remembered_, [&](const Remembered& known) { return bulletin_.is_deleted(known.id); });
}

void Worker::count_noted() {
  if (store_.has_noted_burials()) noted_as_of_ = buried_as_of_;
}

bool Worker::has_ended_here(JobId id) const {
  const auto filed = store_.deeds().find(id);
  return filed != store_.deeds().end() && filed->second.stamp.rank > store::Rank::finished &&
         !started_.contains(id);
}

// A new coordinator needs the running jobs at once. All stored jobs at once would choke it, and its
// successors.
void Worker::acknowledge_inventory(const Beat& beat, std::uint64_t change) {
  is_handing_over_ = !beat.informed && (is_handing_over_ || (reader_ != 0 && reader_ != beat.epoch));
  feed_.acknowledge(change);
  if (std::exchange(reader_, beat.epoch) == beat.epoch) return;
  feed_.put_in_backlog(
      [this](InventoryDelta::Key key) { return key.second != deed_shard && has_ended_here(key.first); });
}

// It follows every chunk, so its cost must not grow with what the node holds.
void Worker::feed_chunks() {
  if (!std::exchange(has_fed_all_, true)) feed_.update(store_.readable());
  const bool is_first_check = !std::exchange(was_checked_, was_checked_ || store_.is_checked());
  for (auto& [shard, holdings] : store_.take_changed()) {
    const auto job = started_.find(shard.first);
    const bool has_ended = job != started_.end() &&
                           std::ranges::count(holdings, job->second->legs(), &store::Holding::end_leg) > 0;
    last_leg_came_ |= has_ended;
    if (is_first_check && has_ended_here(shard.first))
      feed_.update_in_backlog(shard, std::move(holdings));
    else if (!has_ended && turns_of(shard.first) > 1)
      feed_.update_at_leisure(shard, std::move(holdings));
    else
      feed_.update(shard, std::move(holdings));
  }
}

std::uint32_t Worker::turns_of(JobId id) const {
  const auto job = started_.find(id);
  const bool is_open = job != started_.end() && std::ranges::count(repairs_, id) == 0;
  return is_open ? inventory_turns(job->second->shards()) : 1;
}

// By the coordinator's clock, so that all the holders of a shard tell of it together.
void Worker::release_inventory(const Beat& beat) {
  const Duration before = std::exchange(last_round_, beat.round);
  feed_.release([&](InventoryDelta::Key key) {
    const auto turn_at = [&](Duration round) {
      return (round / beat.pace.beat() + key.second) / turns_of(key.first);
    };
    return turn_at(beat.round) != turn_at(before);
  });
}

void Worker::feed_deeds() {
  const std::pair as_of{bulletin_.version(), store_.buried().size()};
  if (std::exchange(untold_as_of_, as_of) != as_of) {
    untold_.clear();
    if (bulletin_.is_whole())
      std::ranges::set_difference(store_.buried(), bulletin_.deleted(), std::back_inserter(untold_));
  }
  std::map<JobId, store::Holding> deeds;
  for (const auto& [job, filed] : store_.deeds()) {
    const bool is_note = filed.stamp.rank == store::Rank::deleted;
    const bool raises_tombstone = is_note && bulletin_.deleted().contains(job) &&
                                  filed.stamp.affirmed > bulletin_.tombstone(job).affirmed;
    if (raises_tombstone || is_note == std::ranges::binary_search(untold_, job))
      deeds.emplace(job, as_holding(job, filed));
  }
  for (const JobId job : untold_) deeds.emplace(job, as_holding(job, {.stamp = {store::Rank::deleted}}));
  if (deeds == deeds_fed_) return;
  for (const auto& [job, holding] : deeds_fed_)
    if (!deeds.contains(job)) feed_.update({job, deed_shard}, {});
  for (const auto& [job, holding] : deeds) feed_.update({job, deed_shard}, {holding});
  deeds_fed_ = std::move(deeds);
}

bool Worker::on_store_change() {
  erased_as_of_ = 0;
  feed_chunks();
  const auto is_finished = [&](const auto& job) {
    const auto filed = store_.deeds().find(job.first);
    return filed != store_.deeds().end() && filed->second.defined &&
           filed->second.stamp.rank == store::Rank::finished;
  };
  const auto filed = static_cast<std::size_t>(std::ranges::count_if(started_, is_finished));
  const bool more_filed = std::exchange(endings_filed_, filed) < filed;
  const bool new_deed =
      std::exchange(deeds_filed_, store_.deeds().size()) < store_.deeds().size() && store_.is_checked();
  const store::ListState list = store_.list_state();
  const store::DiskList::Version synced = list.is_synced ? list.version : list_synced_;
  const bool new_list = std::exchange(list_synced_, synced) != synced;
  return std::exchange(last_leg_came_, false) || more_filed || new_deed || new_list;
}

void Worker::describe_store(Report& report) {
  // The store tells of a change a moment late, and "done" must not rest on what it no longer has.
  feed_chunks();
  const std::pair as_of{bulletin_.version(), store_.changes()};
  if (std::exchange(fed_as_of_, as_of) != as_of) feed_deeds();
  // The coordinator reads so many in a quarter of a second. A successor gets a backlog of several rounds only
  // once it has heard all nodes tell of the running jobs.
  constexpr std::size_t backlog_shards_per_round = 1 << 17;
  const std::size_t nodes = std::max<std::size_t>(bulletin_.view()->members.size(), 1);
  const std::size_t window = std::min(backlog_shards_per_round / nodes, InventoryFeed::shards_per_delta_max);
  if (!is_handing_over_ || feed_.backlog_size() <= window) feed_.release_backlog(window);
  report.inventory = feed_.delta();
  // Until it has all the news, it cannot tell which deletions are news to the coordinator.
  const bool has_all_news = bulletin_.is_whole() && epoch_of(bulletin_.version()) == report.epoch;
  report.inventory.complete &= has_all_news || store_.buried().empty();
  count_noted();
  report.deletions_noted = noted_as_of_;
  report.disk = store_.health();
  report.store_troubles = store_.troubles();
  for (auto& [job, trouble] : report.store_troubles) trouble.message = abridged(std::move(trouble.message));
}

Answer Worker::answer(const Question& question, NodeId self, bool knows_jobs) const {
  if (const auto* status = std::get_if<ask::Status>(&question); status != nullptr && knows_jobs) {
    const auto known = bulletin_.jobs().find(status->job);
    if (store_.buried().contains(status->job)) return no_such_job(status->job);
    if (known != bulletin_.jobs().end()) {
      if (known->second.state == JobState::deleted) return no_such_job(status->job);
      return known->second;
    }
    if (const JobStatus* copy = bulletin_.restored_from(status->job)) return *copy;
  } else if (const auto* definition = std::get_if<ask::Definition>(&question)) {
    const auto known = std::ranges::find(remembered_, definition->job, &Remembered::id);
    if (known != remembered_.end()) return *known->job;
  } else if (const auto* where = std::get_if<ask::Locate>(&question); where != nullptr && where->own) {
    // One that is still checking its disk would seem to witness that a job has got no further.
    if (self < bulletin_.view()->members.size()) {
      return store_.is_checked() || where->seeds
                 ? locate(*where, self)
                 : Locations{.checking = {{self, bulletin_.view()->members[self]}}};
    }
  } else if (const auto* page = std::get_if<ask::Cluster>(&question); page && bulletin_.version() != 0) {
    ClusterStatus cluster{.view = *bulletin_.view(), .knows_jobs = knows_jobs};
    cluster.nodes.resize(cluster.view.members.size());
    cluster.deleted.assign(store_.buried().lower_bound(page->first_job), store_.buried().end());
    std::size_t bytes = 0;
    for (const auto& [id, job] : bulletin_.jobs()) {
      if (!knows_jobs || id < page->first_job || store_.buried().contains(id)) continue;
      if (job.state == JobState::deleted) {
        cluster.deleted.push_back(id);
        continue;
      }
      if (bytes >= ClusterStatus::page_bytes) {
        cluster.more_from = id;
        break;
      }
      bytes += cluster.jobs.emplace_back(job).bytes();
    }
    std::ranges::stable_sort(cluster.jobs, {}, &JobStatus::submitted_at);
    return cluster;
  }
  return Error{Error::Kind::unavailable, ""};
}

Answer Worker::locate(const ask::Locate& question, NodeId self) const {
  Locations locations{.nodes = {{self, bulletin_.view()->members[self]}}};
  for (const store::Holding& holding : store_.readable()) {
    if (holding.job == (question.seeds ? store::seeds_id(question.job) : question.job) &&
        holding.shard >= question.first_shard && holding.shard < question.end_shard) {
      locations.copies.push_back({holding.shard, holding.first_leg, holding.end_leg, self, holding.synced});
    }
  }
  locations.cut_to_page();
  const auto filed = store_.deeds().find(question.job);
  if (filed != store_.deeds().end() && counts_as(filed->second, {})) locations.deeds = locations.nodes;
  locations.may_be_done = filed != store_.deeds().end() &&
                          filed->second.stamp.rank >= store::Rank::finished &&
                          filed->second.stamp.rank != store::Rank::deleted;
  if (!store_.is_checked()) locations.checking = locations.nodes;
  return locations;
}

}  // namespace tidewright::control

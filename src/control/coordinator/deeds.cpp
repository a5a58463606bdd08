#include "control/coordinator/deeds.hpp"

#include <cstring>

#include "base/stored.hpp"
#include "store/holders.hpp"

namespace tidewright::control {
namespace {

using store::Rank;
using store::Stamp;

constexpr std::size_t jobs_per_pulse_max = 32, bytes_per_pulse_max = 2 * MiB;
// A dead disk doubts every deed that it has, for good. To send those again must leave turns for other jobs.
constexpr std::size_t long_shots_per_pulse_max = 2;
constexpr std::size_t fetches_max = 8, burials_per_pulse_max = 64;
constexpr std::size_t spare_keepers_max = 8;
constexpr std::size_t witnesses_max = 64;  // since the coordinator keeps count of each, for every job
constexpr std::size_t turns_max = 3;       // of a fetch, before it makes way
constexpr Duration another_keeper_after = 1s;
constexpr Duration overdue_after = 5s, turn_awaited_for = 10min;
constexpr Duration fetch_again_after = 2s;
constexpr std::size_t slow_link_bytes_each_second = MiB;

Tombstone tombstone_of(const JobRecord& record) { return record.status.tombstone.value_or(Tombstone()); }

Stamp stamp_of(const JobStatus& status) {
  switch (status.state) {
    case JobState::deleted: return {Rank::deleted};
    case JobState::done: return {Rank::done, status.results()};
    case JobState::failed:
    case JobState::cancelled: return {Rank::stopped};
    default: return {Rank::open};
  }
}

Stamp stamp_of(const JobRecord& record) {
  Stamp stamp = stamp_of(record.status);
  stamp.affirmed = std::max(record.affirmed, tombstone_of(record).affirmed);
  stamp.former_ids = static_cast<std::uint32_t>(record.status.former_ids.size());
  return stamp;
}

bool is_void(const store::Filed& note, std::uint64_t affirmed) {
  return note.stamp.rank == Rank::deleted && note.stamp.affirmed < affirmed;
}

// A back-up that 0.13.0 or before opened notes its deletions in the very bytes that its original does. Only
// jobs of those versions can be in one. Once no disk of this cluster notes their deletion, any such note is
// foreign.
bool may_meet_foreign_notes(const JobRecord& record) {
  return record.affirmed == 0 && strverscmp(record.outline.engine.c_str(), "0.14.0") < 0;
}

bool has(const store::Filed& filed, Stamp stamp) {
  return filed.defined && !filed.doubted && !stamp.replaces(filed.stamp);
}

}  // namespace

void Deeds::report(NodeId node, JobId id, const store::Filed& filed) {
  Kept& kept = jobs_[id];
  // The legs are MarkCopies' concern, and rise too often for the job to be judged again each time.
  if (const auto known = kept.filed.find(node);
      known != kept.filed.end() &&
      std::exchange(known->second.legs_stored, filed.legs_stored) != filed.legs_stored &&
      known->second == filed)
    return;
  kept.filed[node] = filed;
  if (filed == store::Filed()) kept.filed.erase(node);
  if (kept.sent.contains(node) && has(filed, kept.sent.at(node).stamp)) {
    kept.sent.erase(node);
    filed_at_[node] = nodes_.census().now;
  }
  kept.settled.reset();
  unjudged_.insert(id);
  if (filed.stamp.rank == Rank::deleted) noted_.insert(id);
}

void Deeds::forget(NodeId node) {
  for (auto& [id, kept] : jobs_) {
    kept.filed.erase(node);
    kept.sent.erase(node);
  }
}

const JobRecord* Deeds::recorded(JobId id) const {
  const JobRecord* record = book_.find(id);
  if (record == nullptr || record->dropped) return nullptr;
  const Tombstone tombstone = tombstone_of(*record);
  const auto is_spared = [&](const auto& each) { return tombstone.spares(each.second.stamp); };
  return tombstone.is_from_notes && jobs_.contains(id) && std::ranges::any_of(jobs_.at(id).filed, is_spared)
             ? nullptr
             : record;
}

JobStatus Deeds::deletion_of(JobId id) const {
  const JobRecord* record = book_.find(id);
  Tombstone tombstone{.affirmed = record != nullptr ? stamp_of(*record).affirmed : 0};
  if (jobs_.contains(id)) {
    for (const auto& [node, filed] : jobs_.at(id).filed)
      tombstone.affirmed = std::max(tombstone.affirmed, filed.stamp.affirmed);
  }
  return {.id = id, .state = JobState::deleted, .tombstone = tombstone};
}

// Notes of the job's deletion that ended an earlier affirmation, or none, are void. See
// store::Stamp::affirmed.
std::uint64_t Deeds::affirmed(JobId id) const {
  const JobRecord* record = recorded(id);
  if (record != nullptr && record->status.state == JobState::deleted) return 0;
  std::uint64_t serial = record != nullptr ? record->affirmed : 0;
  for (const auto& [node, filed] : jobs_.at(id).filed)
    if (filed.stamp.rank != Rank::deleted) serial = std::max(serial, filed.stamp.affirmed);
  return serial;
}

// A deletion counts even if the node that told of it has gone since.
Stamp Deeds::best(JobId id) const {
  Stamp best;
  if (!jobs_.contains(id)) return best;
  bool defined = recorded(id) != nullptr;
  const std::uint64_t serial = noted_.contains(id) ? affirmed(id) : 0;
  for (const auto& [node, filed] : jobs_.at(id).filed) {
    if (is_void(filed, serial)) continue;
    const bool is_note = filed.stamp.rank == Rank::deleted;
    if (!is_note && !nodes_.view().alive(node)) continue;
    defined |= filed.defined || is_note;
    if (filed.stamp.rank > best.rank || filed.stamp.revises(best)) best = filed.stamp;
  }
  return defined ? best : Stamp();
}

// While the registry has a job, it alone decides whether a finished one is done.
bool Deeds::is_returning(JobId id) const {
  const Stamp kept = best(id);
  const JobRecord* record = recorded(id);
  if (record == nullptr) return kept.rank != Rank::none;
  return kept.rank > Rank::finished && record->status.state != JobState::deleted &&
         kept.replaces(stamp_of(*record));
}

bool Deeds::is_any_reviving() const {
  return std::ranges::any_of(returning_, [this](JobId id) { return best(id).rank != Rank::deleted; });
}

bool Deeds::is_stranded(JobId id) const {
  return recorded(id) == nullptr && is_on_a_living_node(id) && !is_returning(id) && !is_superseded(id);
}

bool Deeds::is_superseded(JobId id) const {
  const std::optional<JobId> copy = recorded(id) == nullptr ? book_.restored_from(id) : std::nullopt;
  if (!copy || book_.find(*copy)->is_open() || is_returning(id)) return false;
  const JobStatus& done = book_.find(*copy)->status;
  return !jobs_.contains(id) || std::ranges::all_of(jobs_.at(id).filed, [&](const auto& each) {
    const Stamp& stamp = each.second.stamp;  // which left out the sums, up to 0.11.0
    return stamp.rank != Rank::done || stamp.results == done.results() || stamp.results == done.digest->low;
  });
}

bool Deeds::is_revised(JobId id) const {
  return safety(id, stamp_of(*book_.find(id)), &membership::View::alive).copies >=
         std::min(safety(id).copies, 2U);
}

std::set<JobId> Deeds::stranded() const {
  std::set<JobId> jobs;
  for (const auto& [id, kept] : jobs_)
    if (is_stranded(id)) jobs.insert(id);
  return jobs;
}

Stamp Deeds::needed(JobId id) const {
  Stamp stamp = stamp_of(book_.find(id)->status);
  if (stamp.rank == Rank::done) stamp.rank = Rank::finished;
  return stamp;
}

Safety Deeds::safety(JobId id, Stamp stamp, Counted counted) const {
  if (!jobs_.contains(id)) return {};
  const Census census = nodes_.census();
  std::vector<NodeId> nodes;
  Safety safety;
  for (const auto& [node, filed] : jobs_.at(id).filed) {
    if (!(census.view.*counted)(node) || !counts_as(filed, stamp) || !disks_.is_listed(node)) continue;
    // Thousands may have it, and this is asked of every job at every pulse.
    if (!store::adds_to(census.view, nodes, node, census.spread(), store::copies_max) &&
        (safety.is_distant || !sites_.is_distant(node, census)))
      continue;
    nodes.push_back(node);
    safety = sites_.safety_of(nodes, census);
    if (safety.suffices(book_.find(id)->outline.copies)) break;
  }
  return safety;
}

Duration Deeds::short_for(JobId id, Stamp stamp) const {
  if (!jobs_.contains(id)) return {};
  const Kept& kept = jobs_.at(id);
  if (!kept.short_since || stamp.rank > kept.short_of.rank) return {};
  const Census census = nodes_.census();
  return census.now - *kept.short_since - census.pace.slack;
}

bool Deeds::may_confirm(JobId id, Stamp stamp, Counted counted) const {
  const Safety found = safety(id, stamp, counted);
  return found.copies >= book_.find(id)->outline.copies &&
         (found.is_distant || short_for(id, stamp) > distant_copy_awaited_for);
}

bool Deeds::awaits_its_turn(JobId id) const {
  if (!jobs_.contains(id)) return false;
  const Kept& kept = jobs_.at(id);
  const Census census = nodes_.census();
  if (kept.short_since && census.now - *kept.short_since > turn_awaited_for) return false;
  return std::ranges::any_of(kept.sent, [&](const auto& each) {
    const auto filed_at = filed_at_.find(each.first);
    return filed_at != filed_at_.end() && census.now - filed_at->second < overdue_after + census.pace.slack;
  });
}

std::optional<Safety> Deeds::overdue_ending(JobId id) const {
  if (!jobs_.contains(id)) return std::nullopt;
  const Kept& kept = jobs_.at(id);
  if (kept.short_of.rank != Rank::finished || !kept.short_since ||
      nodes_.census().now - *kept.short_since < overdue_after)
    return std::nullopt;
  return safety(id, kept.short_of, &membership::View::stays);
}

bool Deeds::is_on_a_living_node(JobId id) const {
  return jobs_.contains(id) && std::ranges::any_of(jobs_.at(id).filed, [this](const auto& each) {
           return nodes_.view().alive(each.first) && each.second.stamp.rank != Rank::deleted;
         });
}

std::vector<NodeId> Deeds::living_holders(JobId id) const {
  std::vector<NodeId> nodes;
  if (!jobs_.contains(id)) return nodes;
  for (const auto& [node, filed] : jobs_.at(id).filed)
    if (nodes_.view().alive(node) && filed.defined) nodes.push_back(node);
  return nodes;
}

// Those that have chunks, seeds or an earlier deed. If they are too few or too slow, others stand in.
std::vector<NodeId> Deeds::keepers(Kept& kept, const Supervisor& job, Stamp stamp) {
  const Census census = nodes_.census();
  std::set<NodeId> involved;
  for (const NodeId node : job.catalog().holders()) involved.insert(node);
  for (const NodeId node : seeds_.living_holders(job.id(), census.view)) involved.insert(node);
  for (const auto& [node, filed] : kept.filed)
    if (filed.defined || filed.stamp.rank <= Rank::finished) involved.insert(node);
  std::erase_if(involved, [&](NodeId node) { return !census.view.stays(node); });
  std::vector<NodeId> nodes(involved.begin(), involved.end());
  if (std::exchange(kept.short_of, stamp) != stamp) kept.short_since.reset();
  const std::uint32_t wanted = job.outline().copies;
  const Safety so_far = safety(job.id(), stamp, &membership::View::stays);
  if (so_far.suffices(wanted)) {
    kept.short_since.reset();
    return nodes;
  }

  if (!kept.short_since) kept.short_since = census.now;
  auto spares = std::min<std::size_t>(
      (census.now - *kept.short_since) / (another_keeper_after + census.pace.slack), spare_keepers_max);
  const auto usable = [&](NodeId node) {
    return census.nodes[node].status.disk.fault.empty() && !involved.contains(node);
  };
  const NodeId anchor = census.ring.node_at(job.id());
  std::vector<NodeId> able = nodes;
  std::erase_if(able, [&](NodeId node) {
    return !census.nodes[node].status.disk.fault.empty() &&
           !(kept.filed.contains(node) && has(kept.filed.at(node), stamp));
  });
  const auto add = [&](const std::function<bool(NodeId)>& suits) {
    NodeId next = census.ring.next_holder(census.view, anchor, able, suits);
    if (next == no_node) next = census.ring.next_holder(census.view, anchor, {}, suits);
    if (next != no_node) involved.insert(nodes.emplace_back(able.emplace_back(next)));
    return next != no_node;
  };
  const auto distant = [&](NodeId node) { return usable(node) && sites_.is_distant(node, census); };
  if (!sites_.safety_of(able, census).is_distant) add(distant);
  const auto adds = [&](NodeId node) {
    return usable(node) && store::adds_to(census.view, able, node, census.spread(), wanted);
  };
  while (sites_.safety_of(able, census).copies < wanted && add(adds)) {
  }
  for (; spares > 0; --spares)
    if (so_far.is_distant || !add(distant)) add(usable);
  return nodes;
}

// The other nodes note a job's end, without its definition. Any of them can then put right an etcd that has
// gone back in time.
std::vector<NodeId> Deeds::witnesses(const Kept& kept, JobId id, std::span<const NodeId> keepers) const {
  const Census census = nodes_.census();
  std::vector<NodeId> nodes;
  const auto add = [&](NodeId node) {
    if (nodes.size() + keepers.size() < witnesses_max && census.view.stays(node) &&
        !census.view.members[node].has_useless_disk &&
        std::ranges::count(keepers, node) + std::ranges::count(nodes, node) == 0)
      nodes.push_back(node);
  };
  for (const auto& [node, filed] : kept.filed) add(node);
  const std::size_t places = std::min(census.ring.size(), witnesses_max);
  for (std::size_t place = 0; place < places; ++place)
    add(census.ring.node_at(id % census.ring.size() + place * census.ring.size() / places));
  return nodes;
}

// A done deed is never replaced, so one without outcomes is written only once the keepers have been asked.
bool Deeds::may_yet_fetch_outcomes(JobId id) const {
  return best(id).rank >= Rank::finished && (!fetches_.contains(id) || fetches_.at(id).turn < turns_max);
}

// Returns whether there was nothing to send, nor to wait for.
bool Deeds::send(const Supervisor& job, const JobRecord& record, Stamp stamp) {
  const JobId id = job.id();
  const Census census = nodes_.census();
  Kept& kept = jobs_[id];
  Filing whole{id, {.stamp = stamp}}, part = whole;
  bool settled = true;
  const auto offer = [&](NodeId node, bool is_keeper) {
    store::Filed filed = kept.filed.contains(node) ? kept.filed.at(node) : store::Filed();
    if (is_void(filed, stamp.affirmed)) filed = {};
    const bool is_long_shot = filed.doubted && !census.nodes[node].status.disk.fault.empty();
    filed.defined = !is_keeper || (filed.defined && !filed.doubted);
    if (has(filed, stamp)) return;
    settled = false;
    const bool on_its_way = kept.sent.contains(node) && census.now < kept.sent.at(node).until &&
                            (filed.defined || kept.sent.at(node).is_whole);
    if (on_its_way && !stamp.replaces(kept.sent.at(node).stamp)) return;
    if (is_long_shot && long_shots_++ >= long_shots_per_pulse_max) return;
    (filed.defined || on_its_way ? part : whole).nodes.push_back(node);
  };
  const std::vector<NodeId> nodes = keepers(kept, job, stamp);
  for (const NodeId node : nodes) offer(node, true);
  std::vector<NodeId> others =
      stamp.rank > Rank::finished ? witnesses(kept, id, nodes) : std::vector<NodeId>();
  for (const auto& [node, filed] : kept.filed) {
    if (is_void(filed, stamp.affirmed) && census.view.alive(node) &&
        std::ranges::count(nodes, node) + std::ranges::count(others, node) == 0)
      others.push_back(node);
  }
  for (const NodeId node : others) offer(node, false);
  if (whole.nodes.empty() && part.nodes.empty()) return settled && !kept.short_since;

  const SharedBytes definition = whole.nodes.empty() ? nullptr : book_.definition(id);
  if (!whole.nodes.empty() && !book_.has_lost(keys::definition(id))) ++jobs_sent_;  // or being fetched
  if (!definition) whole.nodes.clear();
  if (!definition && part.nodes.empty()) return false;
  if (definition) whole.deed.definition = *definition;

  KeptRecord content{record};
  if (stamp.rank == Rank::finished) {
    content.outcomes = job.catalog().outcomes();
  } else if (stamp.rank == Rank::done) {
    const SharedBytes outcomes = book_.outcomes(id);
    if (!outcomes && (!book_.has_lost(keys::outcomes(id)) || may_yet_fetch_outcomes(id))) return false;
    if (outcomes) content.outcomes = *outcomes;
    if (!outcomes && job.is_as_confirmed()) content.outcomes = job.catalog().outcomes();  // one of 0.4.0
  }
  whole.deed.record = part.deed.record = stored::encode(content);
  for (Filing* filing : {&whole, &part}) {
    if (filing->nodes.empty()) continue;
    jobs_sent_ += filing == &part ? 1 : 0;
    bytes_sent_ += filing->deed.bytes();
    const Duration travel =
        census.pace.patience() + 1s * (filing->deed.bytes() / slow_link_bytes_each_second);
    for (const NodeId node : filing->nodes) {
      Sent& sent = kept.sent[node];
      const std::uint32_t tries = sent.stamp == stamp ? sent.tries : 0;
      sent = {stamp, std::max(sent.until, census.now + travel * (1 << std::min(tries / 2, 5U))), tries + 1,
              filing == &whole || (sent.is_whole && census.now < sent.until)};
    }
    nodes_.send(std::move(*filing));
  }
  return false;
}

void Deeds::spread(const Supervisor& job) {
  const JobRecord* record = recorded(job.id());
  if (record == nullptr || record->status.state == JobState::deleted || returning_.contains(job.id())) return;
  const Stamp stamp = stamp_of(*record);
  const std::tuple state{stamp, nodes_.view().version,
                         job.catalog().holder_changes() + seeds_.holder_changes(job.id()) + sites_.changes()};
  const Kept& kept = jobs_[job.id()];
  if (jobs_sent_ >= jobs_per_pulse_max || bytes_sent_ >= bytes_per_pulse_max) return;
  if (disks_.has_heard_all() && may_meet_foreign_notes(*record) && !is_returning(job.id())) {
    ++jobs_sent_;
    book_.outrank_plain_notes(job.id());
  }
  if (kept.settled == state || (stamp.rank == Rank::open && job.is_covered())) return;
  if (send(job, *record, stamp)) jobs_[job.id()].settled = state;
}

bool Deeds::spread_ending(const Supervisor& job, const JobStatus& ending) {
  if (is_returning(job.id())) return false;
  JobRecord record = *book_.find(job.id());
  record.status = ending;
  Stamp stamp = stamp_of(record);
  stamp.rank = Rank::finished;
  send(job, record, stamp);
  return may_confirm(job.id(), stamp, &membership::View::stays);
}

void Deeds::review() {
  jobs_sent_ = bytes_sent_ = long_shots_ = 0;
  if (std::exchange(judged_view_, nodes_.view().version) != nodes_.view().version) {
    for (const auto& [id, kept] : jobs_) unjudged_.insert(id);
  }
  for (const JobId id : std::exchange(unjudged_, {})) {
    if (is_returning(id)) returning_.insert(id);
    const JobRecord* record = recorded(id);
    if (jobs_.at(id).filed.empty() && (record == nullptr || record->status.state == JobState::deleted))
      jobs_.erase(id);
  }
  std::erase_if(noted_, [this](JobId id) {
    return !jobs_.contains(id) || std::ranges::none_of(jobs_.at(id).filed, [](const auto& each) {
      return each.second.stamp.rank == Rank::deleted;
    });
  });
  std::erase_if(returning_, [this](JobId id) { return !is_returning(id); });
}

void Deeds::restore() {
  const Duration now = nodes_.census().now;
  const std::set<JobId> lacking = book_.lacking();
  std::erase_if(fetches_, [&](const auto& each) {
    const bool is_stuck =
        each.second.turn > turns_max && now > each.second.due && fetches_.size() >= fetches_max;
    return is_stuck || (!returning_.contains(each.first) && !lacking.contains(each.first));
  });

  for (const JobId id : lacking) fetch(id);
  std::size_t burials = 0;
  const auto bury = [&](JobId id, bool is_from_notes) {
    if (burials++ >= burials_per_pulse_max) return;
    JobStatus deletion = deletion_of(id);
    deletion.tombstone->is_from_notes = is_from_notes;
    book_.end(deletion, [](Result<>) {});
  };
  for (const JobId id : returning_) best(id).rank == Rank::deleted ? bury(id, true) : fetch(id);
  // A note may know of a restore that its tombstone does not. The other nodes then learn of it too.
  for (const JobId id : noted_) {
    const JobRecord* record = recorded(id);
    if (record != nullptr && record->status.state == JobState::deleted && best(id).revises(stamp_of(*record)))
      bury(id, tombstone_of(*record).is_from_notes);
  }
}

// From one keeper after another, since the definition and the latest record may be intact on different ones.
void Deeds::fetch(JobId id) {
  if (!jobs_.contains(id) || (!fetches_.contains(id) && fetches_.size() >= fetches_max)) return;
  const Census census = nodes_.census();
  const Stamp sought = best(id);
  const auto will_do = [&](const Stamp& stamp) {
    return stamp.rank >= sought.rank && !sought.revises(stamp);
  };
  const bool has_record = fetches_.contains(id) && will_do(fetches_.at(id).stamp);
  std::vector<NodeId> sources;
  for (const auto& [node, filed] : jobs_.at(id).filed) {
    if (census.view.alive(node) &&
        (has_record ? filed.defined : filed.stamp.rank == sought.rank && will_do(filed.stamp)))
      sources.push_back(node);
  }
  if (sources.empty()) return;
  Fetch& fetch = fetches_[id];
  if (census.now < fetch.due) return;
  fetch.due = census.now + fetch_again_after + census.pace.slack;
  const NodeId source = sources[(census.now / 1ms + fetch.turn++) % sources.size()];
  links_.send(census.view.members[source].address, FetchDeed{id});
}

void Deeds::on_fetched(FetchedDeed fetched) {
  const auto found = fetches_.find(fetched.job);
  if (found == fetches_.end() || !disks_.knows_jobs()) return;
  Fetch& got = found->second;
  if (stored::unwrap(fetched.deed.definition))
    got.definition = std::make_shared<const Bytes>(std::move(fetched.deed.definition));
  auto kept = stored::decode<KeptRecord>(fetched.deed.record);
  const bool says_more = fetched.deed.stamp.replaces(got.stamp) ||
                         (got.kept && got.kept->outcomes.empty() && fetched.deed.stamp == got.stamp);
  if (kept && kept->record.status.id == fetched.job && says_more) {
    got.kept = std::move(*kept);
    got.stamp = fetched.deed.stamp;
  }
  take(fetched.job, got);
}

void Deeds::take(JobId id, const Fetch& got) {
  const JobRecord* record = recorded(id);
  if (is_returning(id)) {
    if (!got.kept || got.stamp.rank < best(id).rank || best(id).revises(got.stamp) ||
        (record == nullptr && !got.definition))
      return;
    book_.restore(
        *got.kept, record == nullptr ? got.definition : nullptr, [this, id](const Result<>& written) {
          if (!written) return;
          log_.warn("job {}: etcd had lost it, or its end, and has it back from the nodes", job_id_text(id));
          fetches_.erase(id);
        });
    return;
  }
  if (record == nullptr || record->status.state == JobState::deleted) return;
  const bool is_done = record->status.state == JobState::done && got.kept &&
                       got.kept->is_true_to(got.stamp) &&
                       got.stamp.results == stamp_of(record->status).results;
  const KeptRecord kept{*record, is_done ? got.kept->outcomes : Bytes()};
  const SharedBytes lost_definition = book_.has_lost(keys::definition(id)) ? got.definition : nullptr;
  if (lost_definition || (book_.has_lost(keys::outcomes(id)) && !kept.outcomes.empty()))
    book_.restore(kept, lost_definition, [](Result<>) {});
  book_.supply(id, got.definition, kept.outcomes);
}

}  // namespace tidewright::control

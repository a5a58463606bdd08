#include "control/coordinator/desk.hpp"

#include <fmt/format.h>

#include "control/coordinator/disk_room.hpp"
#include "control/health.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t waiting_max = 4096;  // beyond that a request is dropped, and its client asks again
constexpr std::uint64_t small_job_bytes = 4 * KiB;
constexpr Duration linger_max = 200ms;
constexpr Duration erasure_max = 3s;
constexpr Duration outcomes_sought_for = 4s;
constexpr Duration wait_max = 5s;
constexpr Duration lead_taken_within = 15s;  // by the larger side of a partition
constexpr Duration restart_within = 10s;
constexpr Duration client_gone_after = 10min;
// A successor is seldom both chosen and informed sooner than this after our last write.
constexpr Duration fresh_for = 1s;

std::optional<JobId> job_in(const Question& question) {
  return std::visit(
      [](const auto& asked) -> std::optional<JobId> {
        if constexpr (requires { asked.job; }) return asked.job;
        return std::nullopt;
      },
      question);
}

template <class... Kinds>
bool is_one_of(const Question& question) {
  return (std::holds_alternative<Kinds>(question) || ...);
}

Error not_now(std::string why) { return {Error::Kind::unavailable, std::move(why)}; }

Error too_few_notes(std::string_view what, Safety notes, std::string_view risk) {
  return not_now(fmt::format(
      "{} in etcd, but no {}disk has noted that, so it may {} {}if etcd is lost: start a node that runs no "
      "etcd, free some space on one, or mend its disk, and it is noted; or `forget` those that are gone for "
      "good",
      what, notes.copies > 0 ? "other " : "", risk, notes.copies > 0 ? "" : "after a move or "));
}

}  // namespace

Desk::Desk(platform::Platform platform, Links& links, Tenure& tenure, Roster& roster, JobBook& book,
           Nodes& nodes, DiskTracker& disks, const Deeds& deeds, SeedFiles& seeds, const Sites& sites,
           const Supervisors& supervisors, const Outlook& outlook)
    : platform_(platform),
      links_(links),
      tenure_(tenure),
      book_(book),
      nodes_(nodes),
      disks_(disks),
      deeds_(deeds),
      seeds_(seeds),
      supervisors_(supervisors),
      outlook_(outlook),
      began_at_(nodes.census().now),
      departures_(roster, nodes, deeds, seeds, sites, supervisors) {}

void Desk::on_request(platform::Peer from, Request request) {
  const Ticket ticket{from, request.number, platform_.clock.now(), nodes_.census().now};
  Question& question = request.question;
  const auto* cancellation = std::get_if<ask::Cancel>(&question);
  const auto* deletion = std::get_if<ask::Delete>(&question);
  if (const auto* lost = std::get_if<ask::ForgetDisks>(&question)) disks_.forget(*lost);
  if (is_barred(question)) {
    if (!refuse(ticket, question)) reply(ticket, not_now("the cluster is still starting"), false);
  } else if (const auto* submission = std::get_if<ask::Submit>(&question)) {
    submission->is_withdrawn ? withdraw(ticket, submission->job) : submit(ticket, *submission);
  } else if (const auto* sought = std::get_if<ask::Find>(&question)) {
    reply(ticket, find(sought->key));
  } else if (const auto* upload = std::get_if<ask::DropSeeds>(&question)) {
    seeds_.abandon(upload->job);
    reply(ticket, Accepted{});
  } else if (cancellation != nullptr && supervisors_.contains(cancellation->job) &&
             !deeds_.is_returning(cancellation->job)) {
    cancel(ticket, cancellation->job);
  } else if (deletion != nullptr &&
             (book_.find(deletion->job) != nullptr || book_.is_damaged(deletion->job) ||
              deeds_.is_returning(deletion->job) || deeds_.is_on_a_living_node(deletion->job))) {
    erase(ticket, *deletion);
  } else if (const auto* service = std::get_if<ask::SetService>(&question)) {
    const Result<std::optional<Outdated>> begun =
        outlook_.forming ? unavailable("the cluster is still starting") : departures_.begin(*service);
    if (begun && *begun) return reply(ticket, **begun);
    begun ? wait(ticket, std::move(question)) : reply(ticket, begun.error());
  } else if (!try_to_answer(ticket, question)) {
    wait(ticket, std::move(question));
  }
}

void Desk::submit(const Ticket& ticket, const ask::Submit& submission) {
  if (submission.backed_up) return take_backed_up(ticket, submission);
  const JobId id = submission.job;
  const bool repeated = book_.find(id) != nullptr;
  if (!repeated && !outlook_.trouble.empty()) return reply(ticket, not_now(outlook_.trouble));
  if (!repeated && submission.key) {
    Answer found = find(*submission.key);
    if (!std::holds_alternative<Accepted>(found)) return reply(ticket, std::move(found));
  }
  if (!repeated && !seeds_.claim(id, submission.definition, nodes_.census()))
    return reply(ticket, not_now("some of the job's seeds are on no living node: submit it again"));
  book_.submit(submission, nodes_.census(), [this, ticket, id](Result<> written) {
    written ? wait(ticket, ask::Submit{id}) : reply(ticket, written.error());
  });
}

// No former id is ever taken again: a disk that this cluster has never heard of may note it as deleted.
void Desk::take_backed_up(const Ticket& ticket, const ask::Submit& submission) {
  const Result<const JobRecord*> copy = book_.find_copy(*submission.backed_up);
  if (!copy) return reply(ticket, copy.error());
  if (*copy != nullptr ? deeds_.is_returning((*copy)->status.id)
                       : outlook_.gathering || deeds_.is_any_returning())
    return reply(ticket, not_now("the nodes are still telling which jobs they hold"));
  if (*copy != nullptr) return reply(ticket, JobStatus{.id = (*copy)->status.id});
  if (!outlook_.trouble.empty()) return reply(ticket, not_now(outlook_.trouble));
  book_.submit(submission, nodes_.census(), [this, ticket, id = submission.job](const Result<>& written) {
    reply(ticket, written ? Answer(JobStatus{.id = id}) : written.error());
  });
}

Error Desk::deny(JobId id) const {
  const std::optional<JobId> restored = book_.restored_from(id);
  if (!restored) return no_such_job(id);
  return {Error::Kind::bad_input, fmt::format("there is no job {} in this cluster: it was restored as job {}",
                                              job_id_text(id), job_id_text(*restored))};
}

Answer Desk::find(const JobKey& key) const {
  const Result<const JobRecord*> found = book_.find_by_key(key.text);
  if (!found) return found.error();
  if (const JobRecord* record = *found) {
    if (record->key->fingerprint == key.fingerprint) return JobStatus{.id = record->status.id};
    return Error{
        Error::Kind::bad_input,
        fmt::format("job {} has that key, and differs from this one in its keys, physics, seeds, wind "
                    "files or version: give another key, or delete that job",
                    job_id_text(record->status.id))};
  }
  if ((outlook_.gathering && supervisors_.empty()) || deeds_.is_any_returning())
    return not_now("the nodes are still telling which jobs they hold");
  return Accepted{};
}

// Also of a job that it does not know: the request may be on its way, or a successor may have had it.
void Desk::withdraw(const Ticket& ticket, JobId id) {
  const JobRecord* record = book_.find(id);
  if (record != nullptr && !record->is_open()) return wait(ticket, ask::Submit{id});
  if (deeds_.is_returning(id) || book_.is_damaged(id) || (record == nullptr && outlook_.gathering))
    return reply(ticket, not_now("the nodes are still telling which jobs they hold"));
  book_.end({.id = id, .state = JobState::deleted}, [this, ticket, id](Result<> written) {
    if (written) platform_.log.info("job {}: withdrawn, since its `submit` has given up", job_id_text(id));
    reply(ticket, written ? no_such_job(id) : written.error());
  });
}

void Desk::cancel(const Ticket& ticket, JobId id) {
  const JobState state = book_.find(id)->status.state;
  if (state == JobState::deleted) return reply(ticket, deny(id));
  if (state == JobState::cancelled) return wait(ticket, ask::Cancel{id});
  if (state != JobState::queued) {
    const auto text = fmt::format("job {} has already ended as {}: `delete` frees its storage",
                                  job_id_text(id), name_of(state));
    return reply(ticket, Error{Error::Kind::failure, text});
  }
  JobStatus status = supervisors_.at(id).status();
  status.share_done = std::max(status.share_done, book_.find(id)->status.share_done);
  status.state = JobState::cancelled;
  status.reason = "a client cancelled it";
  book_.stop(status, departures_.uncounted(supervisors_.at(id)), [this, ticket, id](Result<> written) {
    written ? wait(ticket, ask::Cancel{id}) : reply(ticket, written.error());
  });
}

void Desk::erase(const Ticket& ticket, const ask::Delete& question) {
  const ask::Delete awaited{question.job, true};
  const JobRecord* record = book_.find(question.job);
  if (record != nullptr && record->status.state == JobState::deleted &&
      !(record->dropped && (deeds_.is_returning(question.job) || deeds_.is_stranded(question.job)))) {
    return question.repeated ? wait(ticket, awaited) : reply(ticket, deny(question.job));
  }
  book_.end({.id = question.job, .state = JobState::deleted}, [this, ticket, awaited](Result<> written) {
    written ? wait(ticket, awaited) : reply(ticket, written.error());
  });
}

bool Desk::is_barred(const Question& question) const {
  return !disks_.knows_jobs() &&
         !is_one_of<ask::Cluster, ask::Load, ask::SetService, ask::DropSeeds, ask::Begin, ask::ForgetDisks>(
             question);
}

// Waiting will not help the `submit` of a cluster that has not begun, once its nodes are all here.
bool Desk::refuse(const Ticket& ticket, const Question& question) {
  if (outlook_.forming) return false;
  const bool is_final = disks_.knowledge() == Knowledge::unbegun && !outlook_.gathering &&
                        !outlook_.registry_lost && is_one_of<ask::Shape, ask::Find>(question);
  reply(ticket,
        Error{is_final ? Error::Kind::failure : Error::Kind::unavailable,
              outlook_.registry_lost ? outlook_.trouble : disks_.trouble()},
        is_final);
  return true;
}

bool Desk::try_to_answer(const Ticket& ticket, const Question& question) {
  const platform::Instant now = platform_.clock.now();
  const Duration waited = now - ticket.came_at;
  if (waited > wait_max) return true;
  if (outlook_.forming) return false;
  if (is_barred(question)) return refuse(ticket, question);
  if (is_one_of<ask::Cluster>(question) && !disks_.is_current() && waited < fresh_for) return false;

  const std::optional<JobId> id = job_in(question);
  const JobRecord* record = id ? book_.find(*id) : nullptr;
  const bool is_unknown = id && (record == nullptr || record->dropped);
  if (id && (deeds_.is_returning(*id) || (is_unknown && outlook_.gathering))) {
    if (waited < fresh_for) return false;
    reply(ticket,
          not_now(outlook_.registry_lost ? outlook_.trouble
                                         : "the nodes are still telling which jobs they hold"),
          false);
    return true;
  }
  if (std::holds_alternative<ask::Cluster>(question) && disks_.knows_jobs() && deeds_.is_any_returning() &&
      waited < linger_max * 10)
    return false;
  if (id && book_.is_damaged(*id)) {
    reply(ticket, Error{Error::Kind::failure,
                        fmt::format("the record of job {} is damaged in etcd, and no living node has it: "
                                    "start the nodes that hold its results, or delete it",
                                    job_id_text(*id))});
    return true;
  }
  if (id && deeds_.is_stranded(*id)) {
    reply(ticket,
          Error{Error::Kind::failure,
                fmt::format("job {} has ended, but etcd has lost it, and no living node has its definition: "
                            "start the nodes that hold its results, or delete it",
                            job_id_text(*id))});
    return true;
  }
  const auto* status = std::get_if<ask::Status>(&question);
  if (status != nullptr && status->seen && record == nullptr) {
    reply(
        ticket,
        not_now(fmt::format("etcd has lost job {}, and no living node has it: start the nodes that are away",
                            job_id_text(*id))),
        false);
    return true;
  }
  if (id && record == nullptr) {
    // A successor might have taken it, so only a write made since the question came can rule that out.
    if (tenure_.held_at() > ticket.came_at) {
      // A former id serves for reading, unless it was deleted here. The status tells the client the new one.
      if (const auto restored = status != nullptr ? book_.restored_from(*id) : std::nullopt)
        return try_to_answer(ticket, ask::Status{.job = *restored, .exact = status->exact});
      reply(ticket, deny(*id));
    } else if (outlook_.registry_lost) {
      reply(ticket, not_now(outlook_.trouble), false);
    } else {
      return false;
    }
    return true;
  }

  // While a write is in doubt, etcd may be telling others that the job is done.
  const bool open = status != nullptr && record->is_open();
  // "Seldom" will not do for a reader, who would take prefixes for all that there is.
  // Nor for a change of service that this coordinator takes to be made already, and so does not write.
  const bool is_exact = (open && status->exact) || std::holds_alternative<ask::SetService>(question);
  const bool unchecked = is_exact && tenure_.checked_at() < ticket.came_at;
  if (unchecked) tenure_.check([this] { poll(); });
  const bool in_doubt = unchecked || (open && book_.is_busy(*id));
  const bool confirmed = !in_doubt && tenure_.held_at() > ticket.came_at - fresh_for;
  if (!confirmed && !outlook_.registry_lost && waited < fresh_for) return false;
  const auto* drained = std::get_if<ask::Drained>(&question);
  std::optional<Answer> answer =
      drained != nullptr ? judge_departure(ticket, *drained) : look_up(question, waited);
  const auto awaits_distant_deed = [&] {
    return deeds_.safety(*id).copies >= record->outline.copies && !deeds_.is_safe(*id);
  };
  const bool advancing =
      std::holds_alternative<ask::Submit>(question) &&
      (seeds_.is_advancing(*id, nodes_.census()) || awaits_distant_deed() || deeds_.awaits_its_turn(*id) ||
       (supervisors_.contains(*id) && may_strand_seeds(supervisors_.at(*id))));
  if (!answer) return false;
  // A reader takes what it is not told of for lost, or for the end of a prefix. So it must ask the nodes too.
  const bool is_partial = std::holds_alternative<Locations>(*answer) &&
                          !std::get<ask::Locate>(question).seeds && !record->is_open() &&
                          nodes_.any_backlog() &&
                          (record->status.state != JobState::done || supervisors_.at(*id).legs_missing() > 0);
  reply(ticket, std::move(*answer), confirmed && !is_partial, advancing || awaits_distant_note(question));
  return true;
}

std::optional<Answer> Desk::look_up(const Question& question, Duration waited) {
  if (std::holds_alternative<ask::Shape>(question)) {
    return outlook_.trouble.empty() ? Answer(shape()) : not_now(outlook_.trouble);
  }
  if (const auto* room = std::get_if<ask::Room>(&question))
    return room_for(room->copies, nodes_.census(), supervisors_);
  if (const auto* page = std::get_if<ask::Cluster>(&question)) return cluster(page->first_job);
  if (std::holds_alternative<ask::Load>(question)) return nodes_.load_history();
  if (const auto* change = std::get_if<ask::SetService>(&question)) return judge_service(*change, waited);
  if (std::holds_alternative<ask::ForgetDisks>(question))
    return disks_.is_current() && disks_.is_written() ? std::optional<Answer>(Accepted{}) : std::nullopt;
  if (std::holds_alternative<ask::Begin>(question)) {
    if (disks_.knows_jobs()) return Accepted{};
    disks_.begin();
    if (waited < fresh_for) return std::nullopt;
    return not_now(disks_.knowledge() == Knowledge::unbegun
                       ? "the nodes are still reading their data folders"
                       : "the cluster has begun before: " + disks_.trouble());
  }

  const JobId id = *job_in(question);
  const bool deleted = book_.find(id)->status.state == JobState::deleted;
  if (const auto* deletion = std::get_if<ask::Delete>(&question); deletion && deletion->repeated && deleted) {
    return judge_deletion(id, waited);
  }
  if (deleted) return deny(id);

  const Supervisor& supervisor = supervisors_.at(id);
  if (std::holds_alternative<ask::Submit>(question)) return judge_submission(supervisor, waited);
  if (const auto* status = std::get_if<ask::Status>(&question)) {
    if (status->linger && waited < linger_max && !has_ended(supervisor.state())) return std::nullopt;
    return status_of(supervisor, nodes_.census());
  }
  if (std::holds_alternative<ask::Cancel>(question) && supervisor.state() == JobState::cancelled)
    return judge_cancellation(id, waited);
  if (const auto* where = std::get_if<ask::Locate>(&question)) {
    if (where->seeds) return locate_seeds(*where);
    return locate_chunks(supervisor, *where);
  }
  if (std::holds_alternative<ask::Definition>(question)) {
    const SharedBytes bytes = book_.definition(id);
    if (bytes == nullptr) return std::nullopt;
    if (const job::SharedJob job = decode_definition(*bytes)) return *job;
    return Error{Error::Kind::failure, "the job was stored by another version of Tidewright: use that one"};
  }
  if (std::holds_alternative<ask::Outcomes>(question) && book_.find(id)->status.state == JobState::done) {
    const SharedBytes outcomes = book_.outcomes(id);
    if (outcomes) return Confirmed{*outcomes};
    // No deed has supplied them either. Then the job's digest is all that there is to go by.
    const bool are_lost = book_.has_lost(keys::outcomes(id)) && waited > outcomes_sought_for;
    if (are_lost && supervisor.is_as_confirmed()) return Confirmed{supervisor.catalog().outcomes()};
    return std::nullopt;
  }
  return not_now("the job has only just arrived");
}

// A move leaves the registry behind, so a job is taken only once the disks have all of it.
std::optional<Answer> Desk::judge_submission(const Supervisor& job, Duration waited) {
  const Census census = nodes_.census();
  // Seeds are of no use without the deed.
  const bool needs_seeds = job.outline().seeding.listed;
  if (!seeds_.awaits_copies(job.id(), job.outline(), census) && deeds_.is_safe(job.id()) &&
      (!needs_seeds || (deeds_.lasting_safety(job.id()).copies >= job.outline().copies &&
                        seeds_.confirm_copies(job.id(), job.outline(), census)))) {
    if (may_strand_seeds(job))
      return waited < fresh_for ? std::nullopt : std::optional<Answer>(not_now("most nodes do not answer"));
    if (have_holders_confirmed(job.id(), census)) return Accepted{};
  }
  if (waited < fresh_for) return std::nullopt;
  const std::uint32_t copies = needs_seeds ? seeds_.needed(job.outline()) : job.outline().copies;
  return not_now(outlook_.trouble.empty()
                     ? fmt::format("the job is not yet on {} nodes' disks", copies > 2 ? "three" : "two")
                     : outlook_.trouble);
}

// If most nodes have only just fallen silent, they may be about to take the lead beyond a partition. They
// would keep it, and have the job but not its seeds.
bool Desk::may_strand_seeds(const Supervisor& job) const {
  if (!job.may_need_seeds()) return false;
  const Census census = nodes_.census();
  const auto are_most_silent_since = [&](Duration time) {
    std::uint32_t silent = 0;
    for (NodeId node = 0; node < census.nodes.size(); ++node)
      silent += census.view.members[node].is_expected() && census.nodes[node].as_of < time ? 1 : 0;
    return 2 * silent > census.pace.nodes;
  };
  const Duration lately = census.now - lead_taken_within - census.pace.slack;
  return are_most_silent_since(book_.written_at(job.id())) &&
         (began_at_ > lately || !are_most_silent_since(lately));
}

bool Desk::have_holders_confirmed(JobId id, const Census& census) {
  if (const auto call = roll_calls_.find(id); call != roll_calls_.end() && !call->second.has_failed(census)) {
    if (!call->second.is_answered(census)) return false;
    roll_calls_.erase(call);
    return true;
  }
  std::erase_if(roll_calls_,
                [&](const auto& each) { return census.now - each.second.began_at() > client_gone_after; });
  std::vector<NodeId> holders = deeds_.living_holders(id);
  std::ranges::copy(seeds_.living_holders(id, census.view), std::back_inserter(holders));
  roll_calls_.insert_or_assign(id, RollCall(holders, census));
  return false;
}

JobStatus Desk::status_of(const Supervisor& job, const Census& census) const {
  JobStatus status = job.status(census);
  if (!status.shortage) return status;
  if (job.may_need_seeds())
    status.shortage->seed_copies = seeds_.shortfall(job.id(), job.outline(), census.now);
  if (const Safety deed = deeds_.overdue_ending(job.id()).value_or(deeds_.safety(job.id()));
      !deed.suffices(job.outline().copies))
    status.shortage->deed_copies = deed.copies;
  return status;
}

// A job that was stopped is never traced again, so its reader must know who may be about to bring more of it.
Locations Desk::locate_chunks(const Supervisor& job, const ask::Locate& question) const {
  if (job.differs()) return {};
  const Census census = nodes_.census();
  Locations locations = job.catalog().locate(question.first_shard, question.end_shard, census.view);
  const JobState state = book_.find(job.id())->status.state;
  if (state != JobState::cancelled && state != JobState::failed) return locations;
  if (job.legs_missing() == 0 && job.uncounted().disks.empty()) return locations;
  // During a backlog the answer is not confirmed, and the reader hears the living nodes themselves.
  const bool has_backlog = nodes_.any_backlog();
  locations.has_losses = job.legs_missing() > 0 && !has_backlog;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const NodeFacts& facts = census.nodes[node];
    const bool may_return =
        census.view.members[node].is_expected() && (outlook_.gathering || census.is_restless(node) ||
                                                    census.now - facts.steadiness.lost_at() < restart_within);
    if (census.view.alive(node) ? !facts.status.ready && !has_backlog : may_return)
      locations.checking[node] = census.view.members[node];
  }
  return locations;
}

Locations Desk::locate_seeds(const ask::Locate& question) const {
  const Census census = nodes_.census();
  Locations locations = seeds_.locate(question.job, question.first_shard, question.end_shard, census);
  for (const NodeId node : deeds_.living_holders(question.job))
    locations.deeds[node] = census.view.members[node];
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && !census.nodes[node].status.ready)
      locations.checking[node] = census.view.members[node];
  return locations;
}

// Any one deed that says so keeps the job from running again.
std::optional<Answer> Desk::judge_cancellation(JobId id, Duration waited) const {
  const Safety notes = deeds_.safety(id);
  const bool will_do = notes.will_do() && notes.outlasts_etcd;
  if (will_do && deeds_.is_safe(id)) return Accepted{};
  if (waited <= erasure_max && (!will_do || outlook_.trouble.empty())) return std::nullopt;
  if (will_do) return Accepted{};
  Error error = too_few_notes(fmt::format("job {} is cancelled", job_id_text(id)), notes, "run again");
  // The living nodes have done all that they can, so asking again would not help.
  if (notes.will_do() && notes.is_distant && !outlook_.gathering && outlook_.trouble.empty())
    error.kind = Error::Kind::failure;
  return error;
}

// A drain is confirmed only by "safe to stop", and a node that was forgotten is not meant to stay so.
std::optional<Answer> Desk::judge_service(const ask::SetService& change, Duration waited) const {
  if (!departures_.is_made(change)) return std::nullopt;
  const Safety notes = departures_.notes(&membership::View::alive);
  if (change.service == membership::Service::draining ||
      ((disks_.is_noted() || !disks_.knows_jobs()) &&
       notes.suffices(std::min<std::size_t>(2, nodes_.alive())) && notes.will_do()))
    return Accepted{};
  if (waited <= erasure_max) return std::nullopt;
  if (change.service == membership::Service::forgotten || (notes.will_do() && notes.is_distant))
    return Accepted{};
  return too_few_notes("the drain is undone", notes, "begin again");
}

// The time only decides when the client gives up. It confirms nothing.
bool Desk::awaits_distant_note(const Question& question) const {
  const auto awaits = [](Safety notes, Duration waited) {
    return notes.will_do() && !notes.is_distant && waited <= distant_copy_awaited_for;
  };
  if (const auto* cancellation = std::get_if<ask::Cancel>(&question))
    return !outlook_.registry_lost &&
           awaits(deeds_.safety(cancellation->job), deeds_.short_for(cancellation->job));
  return std::holds_alternative<ask::SetService>(question) &&
         awaits(departures_.notes(&membership::View::alive), departures_.unchanged_for());
}

std::size_t Desk::notes_of_deletions(std::uint64_t version) const {
  const Census census = nodes_.census();
  std::size_t notes = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    notes +=
        census.view.alive(node) && census.nodes[node].deletions_noted >= version && disks_.is_listed(node);
  return notes;
}

// Only a note on a disk outlasts the registry. Without one, any deed that is left would bring the job back.
std::optional<Answer> Desk::judge_deletion(JobId id, Duration waited) const {
  const std::size_t notes = notes_of_deletions(nodes_.editor().posted_in(id));
  const bool is_settled = is_erased(id) && notes >= std::min<std::size_t>(2, nodes_.alive());
  if (!is_settled && waited <= erasure_max) return std::nullopt;
  if (notes > 0) return Accepted{};
  return not_now(
      fmt::format("job {} is deleted in etcd, but no disk has noted that, so it may come back if etcd "
                  "is lost: free some space on a node, or mend its disk, and it is noted",
                  job_id_text(id)));
}

// A holder may have died since it made its claim. So, as for "done", every node must speak after the
// question.
std::optional<Answer> Desk::judge_departure(const Ticket& ticket, const ask::Drained& question) const {
  if (outlook_.gathering || deeds_.is_any_returning())
    return Departure{"the nodes are still telling what they hold", {}, departures_.basis(question)};
  const Result<std::string> hindrance = departures_.hindrance(question);
  if (!hindrance) return hindrance.error();
  if (!outlook_.trouble.empty()) return Departure{outlook_.trouble};
  // Nobody counts the copies of such a job, so those that leave may have the only ones, in sight or not.
  if (const std::string lost = name_lost_jobs(); !lost.empty())
    return Departure{lost, {}, departures_.basis(question)};
  const Census census = nodes_.census();
  for (NodeId node = 0; hindrance->empty() && node < census.nodes.size(); ++node)
    if (census.view.alive(node) && census.nodes[node].as_of <= ticket.came_in) return std::nullopt;
  return Departure{*hindrance, hindrance->empty() ? departures_.estates(question) : std::vector<Estate>(),
                   departures_.basis(question)};
}

bool Desk::is_erased(JobId id) const {
  if (deeds_.is_on_a_living_node(id) || !seeds_.living_holders(id, nodes_.view()).empty()) return false;
  const Census census = nodes_.census();
  const auto supervisor = supervisors_.find(id);
  if (supervisor == supervisors_.end()) return true;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    if (census.view.alive(node) && supervisor->second.catalog().has_holdings(node)) return false;
  }
  return true;
}

job::ClusterShape Desk::shape() const {
  job::ClusterShape shape{.nodes = 0,
                          .threads = 0,
                          .field_memory_bytes = ~std::uint64_t{0},
                          .particle_memory_bytes = ~std::uint64_t{0}};
  for (const membership::Member& member : nodes_.view().members) {
    if (member.standing == membership::Standing::absent || member.service == membership::Service::draining)
      continue;
    ++shape.nodes;
    shape.threads += member.threads;
    shape.field_memory_bytes = std::min(shape.field_memory_bytes, member.field_memory_bytes);
    shape.particle_memory_bytes = std::min(shape.particle_memory_bytes, member.particle_memory_bytes);
  }
  for (const membership::Member& member : nodes_.view().members) {
    if (shape.nodes == 0 || member.service == membership::Service::forgotten) continue;
    // One that has not come since the cluster restarted has told of no memory.
    shape.all_particle_memory_bytes +=
        member.particle_memory_bytes > 0 ? member.particle_memory_bytes : shape.particle_memory_bytes;
  }
  // A job's tiles and pools follow the number of nodes, so one more or less could leave all disk caches cold.
  const membership::View& view = nodes_.view();
  const auto [fewer, more] = std::minmax({shape.nodes, view.seats.dealt});
  if (fewer >= 3 && 3 * (more - fewer) <= view.seats.dealt &&
      std::ranges::any_of(view.members, &membership::Member::has_disk_cache)) {
    shape.threads = std::uint64_t{shape.threads} * view.seats.dealt / shape.nodes;
    shape.nodes = view.seats.dealt;
  }
  return shape;
}

std::string Desk::name_lost_jobs() const {
  std::set<JobId> lost = deeds_.stranded();
  for (const JobId id : book_.damaged())
    if (!deeds_.is_returning(id)) lost.insert(id);
  if (lost.empty()) return "";
  return fmt::format("{}: start the nodes that hold its results, or delete it (job {}{})", lost_jobs_warning,
                     job_id_text(*lost.begin()),
                     lost.size() > 1 ? fmt::format(" and {} more", lost.size() - 1) : "");
}

ClusterStatus Desk::cluster(JobId first_job) const {
  ClusterStatus status{
      .view = nodes_.view(), .trouble = outlook_.trouble, .etcd_lacks = tenure_.members_lacking()};
  if (status.trouble.empty() && deeds_.is_any_returning())
    status.trouble = "etcd has lost jobs, or their ends, and is getting them back: some are not listed yet";
  const Census census = nodes_.census();
  if (!tenure_.has_called_roll()) status.warnings.emplace_back("etcd's members have not all answered yet");
  if (const Result<> room = JobBook::check_disks(census, small_job_bytes); !room)
    status.warnings.push_back(room.error().message);
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    NodeStatus& shown = status.nodes.emplace_back(census.nodes[node].status);
    // Whoever adds a node may stop the others as soon as it is ready, and those must know of it by then.
    if (disks_.knows_jobs() && census.view.alive(node) && shown.disk.fault.empty())
      shown.ready &= disks_.is_listed(node);
  }
  if (!disks_.knows_jobs()) {
    if (!outlook_.registry_lost) status.trouble = disks_.trouble();
    status.knows_jobs = false;
    status.awaited = disks_.awaited();
    return status;
  }
  if (std::string lost = name_lost_jobs(); !lost.empty()) status.warnings.push_back(std::move(lost));
  if (tenure_.held_at() <= platform_.clock.now() - fresh_for) status.deleted = book_.deleted(first_job);
  std::multimap<std::uint64_t, JobStatus> by_place;
  std::size_t bytes = 0;
  for (auto each = supervisors_.lower_bound(first_job); each != supervisors_.end(); ++each) {
    if (each->second.state() == JobState::deleted) continue;
    if (bytes >= ClusterStatus::page_bytes) {
      status.more_from = each->first;
      break;
    }
    JobStatus& job = by_place.emplace(each->second.place(), status_of(each->second, census))->second;
    job.printed.clear();
    bytes += job.bytes();
  }
  for (auto& [place, job] : by_place) status.jobs.push_back(std::move(job));
  return status;
}

void Desk::poll() {
  std::erase_if(waiting_, [this](const auto& each) { return try_to_answer(each.first, each.second); });
}

void Desk::wait(const Ticket& ticket, Question question) {
  if (waiting_.size() < waiting_max) waiting_.emplace_back(ticket, std::move(question));
}

void Desk::reply(const Ticket& ticket, Answer answer, bool confirmed, bool advancing) {
  const membership::View& view = nodes_.view();
  links_.reply(ticket.from,
               Reply{ticket.number, confirmed, nodes_.editor().version() + 1,
                     view.members[view.coordinator].address, std::move(answer), false, advancing});
}

}  // namespace tidewright::control

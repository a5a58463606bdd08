// The part of the desk that makes the changes which clients ask for, and judges when each is safe to confirm.
#include <fmt/format.h>

#include "control/coordinator/desk.hpp"

namespace tidewright::control {
namespace {

constexpr Duration erasure_max = 3s;
constexpr Duration lead_taken_within = 15s;  // by the larger side of a partition
constexpr Duration gathering_awaited_for = 2min;
constexpr Duration client_gone_after = 10min;

Error too_few_notes(std::string_view what, Safety notes, std::string_view risk) {
  std::string text = fmt::format(
      "{} in etcd, but no {}disk has noted that, so it may {} {}if etcd is lost: start a node that runs no "
      "etcd, free some space on one, or mend its disk, and it is noted; or `forget` those that are gone for "
      "good",
      what, notes.copies > 0 ? "other " : "", risk, notes.copies > 0 ? "" : "after a move or ");
  return {Error::Kind::unavailable, std::move(text)};
}

}  // namespace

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
                       : outlook_.gathering || deeds_.is_any_returning()) {
    // A node's check of its disk ends by itself, so the client waits for it, but not for ever.
    const bool advancing = outlook_.gathering && outlook_.trouble.empty() &&
                           ticket.came_at - gathered_at_ < gathering_awaited_for;
    return reply(ticket, not_now("the nodes are still telling which jobs they hold"), true, advancing);
  }
  if (*copy != nullptr) {
    const ask::Submit found{.job = (*copy)->status.id, .backed_up = submission.backed_up};
    return book_.affirm(found.job, *found.backed_up, submission.job, [this, ticket, found](Result<> written) {
      written ? wait(ticket, found) : reply(ticket, written.error());
    });
  }
  if (!outlook_.trouble.empty()) return reply(ticket, not_now(outlook_.trouble));
  book_.submit(submission, nodes_.census(), [this, ticket, id = submission.job](const Result<>& written) {
    reply(ticket, written ? Answer(JobStatus{.id = id}) : written.error());
  });
}

// The copy that a restore has found is confirmed only once etcd and its deeds say so. Then every id of the
// back-up leads to it, and no earlier deletion can end it.
std::optional<Answer> Desk::judge_copy(const ask::Submit& found, Duration waited) {
  if (deeds_.is_revised(found.job)) return JobStatus{.id = found.job};
  if (waited < fresh_for) return std::nullopt;
  return not_now(outlook_.trouble.empty() ? "the job's record is not yet on two nodes' disks"
                                          : outlook_.trouble);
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

bool Desk::finds_earlier_job(const Question& question) const {
  const auto is_hit = [](const Result<const JobRecord*>& found) { return !found || *found != nullptr; };
  if (const auto* sought = std::get_if<ask::Find>(&question))
    return is_hit(book_.find_by_key(sought->key.text));
  const auto* submission = std::get_if<ask::Submit>(&question);
  if (submission == nullptr || book_.find(submission->job) != nullptr) return false;
  if (submission->backed_up) return is_hit(book_.find_copy(*submission->backed_up));
  return submission->key && is_hit(book_.find_by_key(submission->key->text));
}

// Also of a job that it does not know: the request may be on its way, or a successor may have had it.
void Desk::withdraw(const Ticket& ticket, JobId id) {
  const JobRecord* record = book_.find(id);
  if (record != nullptr && !record->is_open()) return wait(ticket, ask::Submit{id});
  if (deeds_.is_returning(id) || book_.is_damaged(id) || (record == nullptr && outlook_.gathering))
    return reply(ticket, not_now("the nodes are still telling which jobs they hold"));
  book_.end(deeds_.deletion_of(id), [this, ticket, id](Result<> written) {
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
  const JobStatus status = supervisors_.at(id).stopped(JobState::cancelled, "a client cancelled it");
  book_.stop(status, departures_.uncounted(supervisors_.at(id)), [this, ticket, id](Result<> written) {
    written ? wait(ticket, ask::Cancel{id}) : reply(ticket, written.error());
  });
}

void Desk::erase(const Ticket& ticket, const ask::Delete& question) {
  const ask::Delete awaited{question.job, true};
  const JobRecord* record = book_.find(question.job);
  if (record != nullptr && record->status.state == JobState::deleted && !deeds_.is_returning(question.job) &&
      !deeds_.is_stranded(question.job)) {
    return question.repeated ? wait(ticket, awaited) : reply(ticket, deny(question.job));
  }
  // What is left of a life that this one has replaced would otherwise be a lost job again.
  for (const JobId former : record != nullptr ? record->status.former_ids : std::vector<JobId>()) {
    if ((deeds_.is_on_a_living_node(former) || book_.is_damaged(former)) && deeds_.is_superseded(former))
      book_.end(deeds_.deletion_of(former), [](Result<>) {});
  }
  book_.end(deeds_.deletion_of(question.job), [this, ticket, awaited](Result<> written) {
    written ? wait(ticket, awaited) : reply(ticket, written.error());
  });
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

}  // namespace tidewright::control

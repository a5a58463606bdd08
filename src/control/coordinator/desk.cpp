#include "control/coordinator/desk.hpp"

#include <fmt/format.h>

#include "control/coordinator/disk_room.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t waiting_max = 4096;   // beyond that a request is dropped, and its client asks again
constexpr std::size_t unchecked_max = 256;  // likewise; these may hold a definition
constexpr Duration linger_max = 200ms;
constexpr Duration outcomes_sought_for = 4s;
constexpr Duration wait_max = 5s;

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
  serve({from, request.number, platform_.clock.now(), nodes_.census().now}, std::move(request.question));
}

// A successor may have deleted the job that this book would name, so etcd must first say that there is none.
void Desk::await_check(const Ticket& ticket, Question question) {
  if (outlook_.registry_lost) return reply(ticket, not_now(outlook_.trouble), false);
  if (platform_.clock.now() - ticket.came_at > wait_max || unchecked_.size() >= unchecked_max) return;
  tenure_.check([this] { poll(); });
  unchecked_.emplace_back(ticket, std::move(question));
}

void Desk::serve(const Ticket& ticket, Question question) {
  const auto* cancellation = std::get_if<ask::Cancel>(&question);
  const auto* deletion = std::get_if<ask::Delete>(&question);
  if (const auto* lost = std::get_if<ask::ForgetDisks>(&question)) disks_.forget(*lost);
  if (is_barred(question)) {
    if (!refuse(ticket, question)) reply(ticket, not_now("the cluster is still starting"), false);
  } else if (tenure_.checked_at() < ticket.came_at && finds_earlier_job(question)) {
    await_check(ticket, std::move(question));
  } else if (const auto* submission = std::get_if<ask::Submit>(&question)) {
    submission->is_withdrawn ? withdraw(ticket, submission->job) : submit(ticket, *submission);
  } else if (const auto* offer = std::get_if<ask::Offer>(&question)) {
    consider(ticket, *offer);
  } else if (const auto* sought = std::get_if<ask::Find>(&question)) {
    reply(ticket, find(sought->key));
  } else if (const auto* upload = std::get_if<ask::DropSeeds>(&question)) {
    seeds_.abandon(upload->job);
    reply(ticket, Accepted{});
  } else if (cancellation != nullptr && supervisors_.contains(cancellation->job) &&
             !deeds_.is_returning(cancellation->job)) {
    cancel(ticket, cancellation->job);
  } else if (deletion != nullptr && !deeds_.is_superseded(deletion->job) &&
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

// Time that a job spends in line, or on its way into etcd, is not held against the cluster.
void Desk::consider(const Ticket& ticket, const ask::Offer& offer) {
  if (book_.find(offer.job) != nullptr)
    return submit(ticket, {.job = offer.job, .key = offer.key, .backed_up = offer.backed_up});
  if (!outlook_.trouble.empty()) return reply(ticket, not_now(outlook_.trouble));
  if (book_.has(offer.job) && book_.is_busy(offer.job))
    return reply(ticket, not_now("etcd is still writing this job"), true, true);
  if (turns_.grant(offer.job, ticket.came_in, book_)) return reply(ticket, Wanted{});
  reply(ticket, not_now("other jobs are being written to etcd"), true, true);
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
  if (id && book_.is_damaged(*id) && !deeds_.is_superseded(*id)) {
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
  if (status != nullptr && status->seen && record == nullptr && !book_.restored_from(*id)) {
    reply(
        ticket,
        not_now(fmt::format("etcd has lost job {}, and no living node has it: start the nodes that are away",
                            job_id_text(*id))),
        false);
    return true;
  }
  if (id && record == nullptr) {
    // A successor might have taken it, so only a write made since the question came can rule that out.
    const bool is_current = tenure_.held_at() > ticket.came_at;
    // A former id serves for reading, unless it was deleted here. The status tells the client the new one.
    if (const auto restored = status != nullptr ? book_.restored_from(*id) : std::nullopt;
        restored && (is_current || outlook_.registry_lost))
      return try_to_answer(ticket, ask::Status{.job = *restored, .exact = status->exact});
    if (is_current) {
      if (disks_.may_lack_disks() && !book_.restored_from(*id)) {
        reply(ticket,
              Error{Error::Kind::failure,
                    fmt::format("no node that is here knows job {}, but etcd is new, and no data folder "
                                "listed the cluster's disks: start all the other nodes, or if there "
                                "are none, run `tidewright forget --absent`",
                                job_id_text(*id))});
        return true;
      }
      reply(ticket, deny(*id));
    } else if (outlook_.registry_lost) {
      reply(ticket, not_now(outlook_.trouble), false);
    } else {
      return false;
    }
    return true;
  }

  // A registry that went back may have the original as unfinished, though a restored copy shows it was done.
  if (status != nullptr && status->exact && record->status.former_ids.empty() &&
      (record->is_open() || is_stopped(record->status.state))) {
    if (const auto restored = book_.restored_from(*id))
      return try_to_answer(ticket, ask::Status{.job = *restored, .exact = true});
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
  if (const auto* submission = std::get_if<ask::Submit>(&question))
    return submission->backed_up ? judge_copy(*submission, waited) : judge_submission(supervisor, waited);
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

void Desk::poll() {
  if (!outlook_.gathering) gathered_at_ = platform_.clock.now();
  for (auto& [ticket, question] : std::exchange(unchecked_, {})) serve(ticket, std::move(question));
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

#include "control/coordinator/desk.hpp"

#include <fmt/format.h>

namespace tidewright::control {
namespace {

constexpr std::size_t waiting_max = 4096;  // beyond that a request is dropped, and its client asks again
constexpr Duration linger_max = 200ms;
constexpr Duration erasure_max = 3s;
constexpr Duration wait_max = 5s;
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

Error not_now(std::string why) { return {Error::Kind::unavailable, std::move(why)}; }

}  // namespace

Desk::Desk(platform::Platform platform, Links& links, Tenure& tenure, JobBook& book, Nodes& nodes,
           const Supervisors& supervisors, const Outlook& outlook)
    : platform_(platform),
      links_(links),
      tenure_(tenure),
      book_(book),
      nodes_(nodes),
      supervisors_(supervisors),
      outlook_(outlook) {}

void Desk::on_request(platform::Peer from, Request request) {
  const Ticket ticket{from, request.number, platform_.clock.now()};
  Question& question = request.question;
  const auto* cancellation = std::get_if<ask::Cancel>(&question);
  const auto* deletion = std::get_if<ask::Delete>(&question);
  if (std::holds_alternative<ask::UploadSeeds>(question) || std::holds_alternative<ask::Submit>(question)) {
    change(ticket, question);
  } else if (cancellation != nullptr && supervisors_.contains(cancellation->job)) {
    cancel(ticket, cancellation->job);
  } else if (deletion != nullptr && book_.find(deletion->job) != nullptr) {
    erase(ticket, *deletion);
  } else if (!try_to_answer(ticket, question)) {
    wait(ticket, std::move(question));
  }
}

void Desk::change(const Ticket& ticket, const Question& question) {
  const bool repeated = book_.find(*job_in(question)) != nullptr;
  if (!repeated && !outlook_.trouble.empty()) return reply(ticket, not_now(outlook_.trouble));
  if (const auto* piece = std::get_if<ask::UploadSeeds>(&question)) {
    book_.upload(*piece, acknowledgement(ticket));
  } else {
    const auto& submission = std::get<ask::Submit>(question);
    book_.submit(submission.job, submission.definition, acknowledgement(ticket));
  }
}

void Desk::cancel(const Ticket& ticket, JobId id) {
  const JobState state = book_.find(id)->status.state;
  if (state == JobState::deleted) return reply(ticket, no_such_job(id));
  if (state == JobState::cancelled) return reply(ticket, Accepted{});
  if (state != JobState::queued) {
    const auto text = fmt::format("job {} has already ended as {}: `delete` frees its storage",
                                  job_id_text(id), name_of(state));
    return reply(ticket, Error{Error::Kind::failure, text});
  }
  JobStatus status = supervisors_.at(id).status();
  status.state = JobState::cancelled;
  status.reason = "a client cancelled it";
  book_.end(status, acknowledgement(ticket));
}

void Desk::erase(const Ticket& ticket, const ask::Delete& question) {
  const ask::Delete awaited{question.job, true};
  if (book_.find(question.job)->status.state == JobState::deleted) {
    return question.repeated ? wait(ticket, awaited) : reply(ticket, no_such_job(question.job));
  }
  book_.end({.id = question.job, .state = JobState::deleted}, [this, ticket, awaited](Result<> written) {
    written ? wait(ticket, awaited) : reply(ticket, written.error());
  });
}

JobBook::Done Desk::acknowledgement(const Ticket& ticket) {
  return [this, ticket](Result<> written) { reply(ticket, written ? Answer(Accepted{}) : written.error()); };
}

bool Desk::try_to_answer(const Ticket& ticket, const Question& question) {
  const platform::Instant now = platform_.clock.now();
  const Duration waited = now - ticket.came_at;
  if (waited > wait_max) return true;
  if (outlook_.forming) return false;

  const std::optional<JobId> id = job_in(question);
  const JobRecord* record = id ? book_.find(*id) : nullptr;
  if (id && record == nullptr) {
    // A successor might have taken it, so only a write made since the question came can rule that out.
    if (tenure_.held_at() > ticket.came_at) {
      reply(ticket, no_such_job(*id));
    } else if (outlook_.registry_lost) {
      reply(ticket, not_now(outlook_.trouble), false);
    } else {
      return false;
    }
    return true;
  }

  // While a write is in doubt, etcd may be telling others that the job is done.
  const auto* status = std::get_if<ask::Status>(&question);
  const bool open = status != nullptr && record->is_open();
  // "Seldom" will not do for a reader, who would take prefixes for all that there is.
  const bool unchecked = open && status->exact && tenure_.checked_at() < ticket.came_at;
  if (unchecked) tenure_.check([this] { poll(); });
  const bool in_doubt = unchecked || (open && book_.is_busy(*id));
  const bool confirmed = !in_doubt && tenure_.held_at() > ticket.came_at - fresh_for;
  if (!confirmed && !outlook_.registry_lost && waited < fresh_for) return false;
  std::optional<Answer> answer = look_up(question, waited);
  if (answer) reply(ticket, std::move(*answer), confirmed);
  return answer.has_value();
}

std::optional<Answer> Desk::look_up(const Question& question, Duration waited) {
  if (std::holds_alternative<ask::Shape>(question)) {
    return outlook_.trouble.empty() ? Answer(shape()) : not_now(outlook_.trouble);
  }
  if (std::holds_alternative<ask::Cluster>(question)) return cluster();
  if (std::holds_alternative<ask::Load>(question)) return nodes_.load_history();

  const JobId id = *job_in(question);
  const bool deleted = book_.find(id)->status.state == JobState::deleted;
  if (const auto* deletion = std::get_if<ask::Delete>(&question); deletion && deletion->repeated && deleted) {
    return is_erased(id) || waited > erasure_max ? std::optional<Answer>(Accepted{}) : std::nullopt;
  }
  if (deleted) return no_such_job(id);

  const Supervisor& supervisor = supervisors_.at(id);
  if (const auto* status = std::get_if<ask::Status>(&question)) {
    if (status->linger && waited < linger_max && !has_ended(supervisor.state())) return std::nullopt;
    return supervisor.status();
  }
  if (const auto* where = std::get_if<ask::Locate>(&question)) {
    return supervisor.catalog().locate(where->first_shard, where->end_shard, nodes_.view());
  }
  if (std::holds_alternative<ask::Definition>(question)) {
    const SharedBytes bytes = book_.definition(id);
    if (bytes == nullptr) return std::nullopt;
    if (const job::SharedJob job = decode_definition(*bytes)) return *job;
    return Error{Error::Kind::failure, "the job was stored by another version of Tidewright: use that one"};
  }
  return not_now("the job has only just arrived");
}

bool Desk::is_erased(JobId id) const {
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
    if (member.standing == membership::Standing::absent) continue;
    ++shape.nodes;
    shape.threads += member.threads;
    shape.field_memory_bytes = std::min(shape.field_memory_bytes, member.field_memory_bytes);
    shape.particle_memory_bytes = std::min(shape.particle_memory_bytes, member.particle_memory_bytes);
  }
  return shape;
}

ClusterStatus Desk::cluster() const {
  ClusterStatus status{.view = nodes_.view(), .trouble = outlook_.trouble};
  const Census census = nodes_.census();
  for (const NodeFacts& node : census.nodes) status.nodes.push_back(node.status);
  std::map<std::uint64_t, const Supervisor*> by_place;
  for (const auto& [id, supervisor] : supervisors_) by_place[supervisor.place()] = &supervisor;
  for (const auto& [place, supervisor] : by_place) {
    if (supervisor->state() != JobState::deleted)
      status.jobs.emplace_back(supervisor->status()).printed.clear();
  }
  return status;
}

void Desk::poll() {
  std::erase_if(waiting_, [this](const auto& each) { return try_to_answer(each.first, each.second); });
}

void Desk::wait(const Ticket& ticket, Question question) {
  if (waiting_.size() < waiting_max) waiting_.emplace_back(ticket, std::move(question));
}

void Desk::reply(const Ticket& ticket, Answer answer, bool confirmed) {
  const membership::View& view = nodes_.view();
  links_.reply(ticket.from, Reply{ticket.number, confirmed, nodes_.editor().version() + 1,
                                  view.members[view.coordinator].address, std::move(answer)});
}

}  // namespace tidewright::control

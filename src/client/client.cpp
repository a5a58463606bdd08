#include "client/client.hpp"

#include <algorithm>
#include <ranges>

#include "base/stored.hpp"
#include "base/wire.hpp"
#include "client/audit.hpp"
#include "client/enquirer.hpp"
#include "client/roll_call.hpp"
#include "client/room.hpp"
#include "control/keys.hpp"
#include "job/sparse_plan.hpp"
#include "job/urls.hpp"
#include "job/width.hpp"
#include "physics/seed_sample.hpp"
#include "platform/real/objects/sealed_urls.hpp"

namespace tidewright::client {
namespace {

using control::JobState;
using control::JobStatus;
namespace ask = control::ask;

constexpr auto recount_time_max = std::chrono::seconds(5);
constexpr auto withdrawal_time_max = std::chrono::seconds(5);
constexpr auto confirmation_time_max = std::chrono::seconds(10);  // enough to choose a coordinator
constexpr auto unconfirmed_time_max =
    std::chrono::seconds(10);  // of rereading that may have to be done again

std::vector<std::string> addresses_in(const membership::View& view) {
  std::vector<std::string> addresses;
  for (const membership::Member& member : view.members) addresses.push_back(member.address);
  return addresses;
}

const char* why_orphaned(const Enquirer& enquirer) {
  if (enquirer.is_crowded())
    return "the machines are crowded and the coordinator answers late: this is what a node last heard";
  if (enquirer.registry_answered()) {
    return "no coordinator can be reached: one is being chosen, or nodes are down or cut off; "
           "if this lasts, restart them or mend the network";
  }
  return "no coordinator can be reached, and none can be chosen while etcd has no quorum: "
         "restart the machines or processes that run etcd, or mend the network";
}

template <class T>
Result<T> answer_in(Result<Enquirer::Outcome> outcome) {
  TW_TRY(outcome);
  if (auto* answer = std::get_if<T>(&outcome->answer)) return std::move(*answer);
  return failure("the cluster gave an answer of the wrong kind: it runs another version of Tidewright");
}

Result<> acceptance_in(Result<Enquirer::Outcome> outcome) {
  return answer_in<control::Accepted>(std::move(outcome)).map([](control::Accepted) {});
}

// A coordinator that has lost etcd may have been replaced, and know nothing of what happened since.
Result<Enquirer::Outcome> only_confirmed(Result<Enquirer::Outcome> outcome) {
  if (outcome && !outcome->confirmed) return unavailable(control::no_quorum);
  return outcome;
}

// Adds what the nodes say of themselves, shard by shard: a coordinator may have heard of only some.
void add_hearsay(control::Locations& known, control::Locations heard) {
  std::set<std::pair<NodeId, std::uint32_t>> told;
  for (const auto& copy : known.copies) told.emplace(copy.node, copy.shard);
  std::erase_if(heard.copies, [&](const auto& copy) { return told.contains({copy.node, copy.shard}); });
  known.copies.insert(known.copies.end(), heard.copies.begin(), heard.copies.end());
  std::ranges::stable_sort(known.copies, {}, &control::Locations::Copy::shard);
  known.nodes.merge(heard.nodes);
  known.deeds.merge(heard.deeds);
  known.checking.merge(heard.checking);
  known.spread = {std::max(known.spread.hosts, heard.spread.hosts),
                  std::max(known.spread.zones, heard.spread.zones)};
  known.is_hearsay = true;
}

// Each piece waits for two disks to sync, so several go at once. Their number doubles while they are soon
// taken, which keeps a slow link to one. A piece that is not accepted goes again alone, with every retry.
Result<> upload_seeds(Enquirer& enquirer, platform::Clock& clock, JobId id,
                      const job::Submission& submission) {
  constexpr std::uint32_t at_once_max = 16;
  constexpr auto soon = std::chrono::milliseconds(500);
  const std::size_t per_piece = control::seeds_per_piece(submission.job.seeding.columns.size());
  const std::uint64_t rows = submission.job.seeding.listed ? submission.job.seed_rows() : 0;
  if (rows > control::seed_pieces_max * per_piece) {
    return bad_input(fmt::format(
        "particles: with a file or `from`, each particle has a row, and a job may have {} rows like "
        "these, not {}; use fewer particles, or trace new releases in a job of their own",
        control::seed_pieces_max * per_piece, rows));
  }
  const auto pieces = static_cast<std::uint32_t>(divide_up(rows, per_piece));
  const auto upload_of = [&](std::uint32_t piece) {
    const std::uint64_t first = piece * per_piece;
    return ask::UploadSeeds{id, piece,
                            job::pack_seeds(submission.rows_of({first, std::min(first + per_piece, rows)})),
                            pieces, submission.job.copies};
  };
  for (std::uint32_t first = 0, at_once = 1; first < pieces;) {
    const platform::Instant began = clock.now();
    const std::uint32_t end = std::min(first + at_once, pieces);
    std::vector<bool> accepted(1);
    if (end - first > 1) {
      std::vector<control::Question> uploads;
      for (std::uint32_t piece = first; piece < end; ++piece) uploads.emplace_back(upload_of(piece));
      accepted = enquirer.offer(std::move(uploads), 8 * soon);
    }
    for (std::uint32_t piece = first; piece < end; ++piece) {
      const Result<> stored =
          accepted[piece - first] ? Result<>() : acceptance_in(enquirer.ask(upload_of(piece)));
      if (stored) continue;
      if (end > 1) std::ignore = enquirer.ask(ask::DropSeeds{id});
      return unavailable(stored.error().message);
    }
    first = end;
    at_once = clock.now() - began < soon ? std::min(2 * at_once, at_once_max) : std::max(at_once / 2, 1U);
  }
  return {};
}

// Whoever sees `submit` fail submits again, and would have two jobs. One that has ended meanwhile is kept.
Result<JobId> withdraw(Enquirer& enquirer, platform::Clock& clock, JobId id, const std::string& why) {
  const platform::Instant until = clock.now() + withdrawal_time_max;
  const Result<> kept = acceptance_in(
      enquirer.ask(ask::Submit{.job = id, .is_withdrawn = true}, [&] { return clock.now() < until; }));
  if (kept) return id;
  if (kept.error().kind == Error::Kind::bad_input) return unavailable(why + " (the job was not taken)");
  return unavailable(
      fmt::format("{} (if the job was taken after all, its id is {}: delete that before you submit it again)",
                  why, control::job_id_text(id)));
}

// Such a job is never withdrawn: another `submit` with its key may have printed its id.
Result<JobId> outcome_with_key(Enquirer& enquirer, Result<Enquirer::Outcome> outcome, JobId id) {
  // The `submit` that began it may have died before it was durable.
  if (const auto* found = outcome ? std::get_if<JobStatus>(&outcome->answer) : nullptr) {
    id = found->id;
    outcome = enquirer.ask(ask::Submit{id});
  }
  const Result<> accepted = acceptance_in(std::move(outcome));
  if (!accepted && accepted.error().kind == Error::Kind::unavailable)
    return unavailable(accepted.error().message +
                       " (the job may have been taken: submit it again with its key)");
  TW_TRY(accepted);
  return id;
}

// What a node last heard of a job under way no longer holds, if it has no coordinator.
void mark_orphaned(JobStatus& status, const Enquirer& enquirer) {
  if (control::has_ended(status.state) || (enquirer.is_crowded() && !status.reason.empty())) return;
  status.seconds_left.reset();
  if (status.state != JobState::repairing && !enquirer.is_crowded()) status.state = JobState::paused;
  status.reason = why_orphaned(enquirer);
}

Result<JobStatus> status_in(Result<Enquirer::Outcome> outcome, const Enquirer& enquirer) {
  const bool orphaned = outcome && !outcome->from_coordinator;
  Result<JobStatus> status = answer_in<JobStatus>(std::move(outcome));
  if (status && orphaned) mark_orphaned(*status, enquirer);
  return status;
}

// Empty if there is none, or no answer.
Bytes value_in_registry(Connection& connection, const std::string& key) {
  const auto got = std::make_shared<std::optional<Bytes>>();  // the answer may outlive this call
  connection.registry().get(key, [got](const auto& entries) {
    *got = entries && !entries->empty() ? entries->front().value : Bytes();
  });
  connection.run_until([&] { return got->has_value(); }, std::chrono::seconds(5));
  return got->value_or(Bytes());
}

}  // namespace

Result<std::unique_ptr<Client>> Client::open(const std::filesystem::path& cluster_file) {
  auto connection = Connection::open(cluster_file);
  TW_TRY(connection);
  return std::make_unique<Client>(std::move(*connection));
}

Client::Client(std::unique_ptr<Connection> connection)
    : connection_(std::move(connection)), enquirer_(std::make_unique<Enquirer>(*connection_)) {}

Client::~Client() = default;

Result<JobId> Client::submit(job::Submission submission, std::optional<JobId> drawn,
                             const std::optional<control::JobKey>& key) {
  const auto shape = answer_in<job::ClusterShape>(enquirer_->ask(ask::Shape{}));
  TW_TRY(shape);
  // Before any check, since that job may have taken the room which this one would need.
  if (key) {
    auto found = enquirer_->ask(ask::Find{*key});
    TW_TRY(found);
    if (std::holds_alternative<JobStatus>(found->answer))
      return outcome_with_key(*enquirer_, std::move(found), 0);
  }
  if (shape->nodes < submission.job.copies)
    return unavailable(control::too_few_nodes_for(submission.job.copies, shape->nodes));
  submission.job.seeding.filled_cells = physics::find_filled_cells(submission);
  const job::Plan asked = submission.job.plan;
  TW_TRY(job::plan_on(submission.job, *shape));
  TW_TRY(job::check_secrets_can_be_hidden(submission.job));
  const auto sealed = [&](job::Job job) {
    job::hide_parameters(
        job, [&](auto& url) { return platform::sealed_url(url, connection_->cluster().credentials); });
    return job;
  };
  if (control::encode_definition(sealed(submission.job)).size() > control::definition_bytes_max) {
    return tl::unexpected(control::definition_too_large());
  }

  const Result<Density> density = check_room(*enquirer_, submission);
  TW_TRY(density);
  if (*density == Density::sparse) job::enlarge_shards(submission.job, asked, *shape);

  const JobId id = drawn ? *drawn : connection_->random();
  TW_TRY(upload_seeds(*enquirer_, connection_->clock(), id, submission));
  auto outcome =
      enquirer_->ask(ask::Submit{.job = id, .definition = sealed(std::move(submission.job)), .key = key});
  if (key) return outcome_with_key(*enquirer_, std::move(outcome), id);
  const Result<> accepted = acceptance_in(std::move(outcome));
  if (!accepted && accepted.error().kind == Error::Kind::unavailable)
    return withdraw(*enquirer_, connection_->clock(), id, accepted.error().message);
  TW_TRY(accepted);
  return id;
}

Result<JobId> Client::submit_backed_up(JobId drawn, const job::Job& job, const JobStatus& done) {
  ask::Submit submission{.job = drawn, .definition = job, .backed_up = done};
  // Versions before 0.17.0 left secrets in a job's texts. The paths that nodes read stay as they were stored.
  job::hide_parameters(submission.definition, [](const std::string& path) { return path; });
  return answer_in<JobStatus>(enquirer_->ask(submission)).map(&JobStatus::id);
}

Result<> Client::upload(ask::UploadSeeds piece) { return acceptance_in(enquirer_->ask(std::move(piece))); }

Result<control::DiskRoom> Client::room(std::uint32_t copies) {
  return answer_in<control::DiskRoom>(enquirer_->ask(ask::Room{copies}));
}

Result<membership::View> Client::view() {
  return cluster_as_told(~JobId{0}).map(&control::ClusterStatus::view);
}

std::vector<control::Answer> Client::ask_each(const std::vector<std::string>& addresses,
                                              const control::Question& question) {
  return enquirer_->ask_each(addresses, question);
}

Result<JobStatus> Client::status(JobId id) {
  auto outcome = enquirer_->ask(ask::Status{id});
  const bool hearsay = outcome && !outcome->from_coordinator;
  Result<JobStatus> status = status_in(std::move(outcome), *enquirer_);
  if (status && hearsay && status->state == JobState::done) {
    const auto addresses = node_addresses();
    recount({&*status, 1}, addresses.value_or(std::vector<std::string>{}));
  }
  return status;
}

Result<control::ClusterStatus> Client::cluster_status() {
  Result<control::ClusterStatus> cluster = cluster_as_told();
  while (cluster && cluster->more_from) {
    Result<control::ClusterStatus> page = cluster_as_told(*cluster->more_from);
    TW_TRY(page);
    page->lists_all_jobs &= cluster->lists_all_jobs;
    if (page->trouble.empty()) page->trouble = cluster->trouble;
    page->jobs.insert(page->jobs.begin(), cluster->jobs.begin(), cluster->jobs.end());
    std::ranges::stable_sort(page->jobs, {}, &JobStatus::submitted_at);
    cluster = std::move(page);
  }
  if (cluster && cluster->view.coordinator == no_node) recount(cluster->jobs, addresses_in(cluster->view));
  return cluster;
}

void Client::refresh_standings(control::ClusterStatus& cluster) {
  if (cluster.view.coordinator != no_node || enquirer_->is_crowded()) return;
  std::vector<std::string> addresses;
  for (const membership::Member& member : cluster.view.members)
    if (member.service != membership::Service::forgotten) addresses.push_back(member.address);
  const std::set<std::string> answering = enquirer_->those_that_answer(addresses);
  for (membership::Member& member : cluster.view.members)
    member.standing =
        answering.contains(member.address) ? membership::Standing::present : membership::Standing::absent;
}

// A node remembers that a job was done, but only a coordinator keeps count of its copies.
void Client::recount(std::span<JobStatus> jobs, std::vector<std::string> addresses) {
  const std::string why = why_orphaned(*enquirer_);
  RollCall roll_call(*enquirer_, std::move(addresses));
  const platform::Instant until = connection_->clock().now() + recount_time_max;
  for (JobStatus& job : jobs | std::views::reverse) {
    if (job.state != JobState::done) continue;
    const auto enough = connection_->clock().now() < until ? roll_call.has_its_copies(job.id) : std::nullopt;
    if (enough.value_or(false)) continue;
    job.state = JobState::repairing;
    job.reason = (enough ? "some results are on fewer than two of the nodes that answer (or three, if it "
                           "asks for that), and "
                         : "it has been done, but its copies could not be counted, and ") +
                 why;
  }
}

Result<control::ClusterStatus> Client::confirmed_nodes() {
  const platform::Instant until = connection_->clock().now() + confirmation_time_max;
  for (;;) {
    auto outcome = enquirer_->ask(ask::Cluster{~JobId{0}});
    if (!outcome || outcome->confirmed) return answer_in<control::ClusterStatus>(std::move(outcome));
    if (connection_->clock().now() > until)
      return unavailable(outcome->from_coordinator ? control::no_quorum : why_orphaned(*enquirer_));
  }
}

Result<control::ClusterStatus> Client::cluster_as_told(JobId first_job) {
  auto outcome = enquirer_->ask(ask::Cluster{first_job});
  const bool confirmed = outcome && outcome->confirmed;
  const bool orphaned = outcome && !outcome->from_coordinator;
  auto cluster = answer_in<control::ClusterStatus>(std::move(outcome));
  if (!cluster) return cluster;
  cluster->nodes.resize(cluster->view.members.size());
  cluster->lists_all_jobs &= confirmed;
  if (!confirmed && cluster->trouble.empty())
    cluster->trouble = "etcd has not lately confirmed the coordinator, which may have been replaced";
  if (orphaned) {
    cluster->trouble = why_orphaned(*enquirer_);
    cluster->view.coordinator = no_node;
    for (JobStatus& job : cluster->jobs) mark_orphaned(job, *enquirer_);
  }
  return cluster;
}

Result<job::Job> Client::definition(JobId id) {
  auto known = answer_in<job::Job>(enquirer_->ask(ask::Definition{id}));
  if (known || known.error().kind != Error::Kind::unavailable || !enquirer_->has_heard()) return known;

  // With no coordinator to fetch it, it is asked of the nodes that have the job's first chunks.
  const auto addresses = node_addresses();
  if (!addresses) return known;
  RollCall roll_call(*enquirer_, *addresses);
  std::optional<job::Job> kept = roll_call.definition(id, roll_call.locate(id, 0, 1));
  return kept ? std::move(*kept) : std::move(known);
}

Result<Bytes> Client::outcomes(const JobStatus& done) {
  const ask::Outcomes question{done.id, done.results()};
  auto known = answer_in<control::Confirmed>(enquirer_->ask(question));
  if (known) return std::move(known->outcomes);
  if (known.error().kind != Error::Kind::unavailable || !enquirer_->has_heard())
    return tl::unexpected(known.error());

  const auto addresses = node_addresses();
  TW_TRY(addresses);
  if (auto kept = RollCall(*enquirer_, *addresses).outcomes(question)) return std::move(kept->outcomes);
  return unavailable(
      "the checksums of the job's results are neither in etcd nor on a node that answers: start the nodes "
      "that are away");
}

Result<control::Locations> Client::locate(JobId id, std::uint32_t first_shard, std::uint32_t end_shard,
                                          bool seeds) {
  auto outcome = enquirer_->ask(ask::Locate{id, first_shard, end_shard, false, seeds});
  bool is_confirmed = outcome && outcome->confirmed;
  auto known = answer_in<control::Locations>(std::move(outcome));
  while (known && known->more_from) {
    outcome = enquirer_->ask(ask::Locate{id, *known->more_from, end_shard, false, seeds});
    is_confirmed &= outcome && outcome->confirmed;
    auto page = answer_in<control::Locations>(std::move(outcome));
    if (page) {
      page->copies.insert(page->copies.begin(), known->copies.begin(), known->copies.end());
      page->nodes.merge(known->nodes);
      page->checking.merge(known->checking);
      page->may_have_more |= known->may_have_more;
    }
    known = std::move(page);
  }
  if (known ? is_confirmed : known.error().kind != Error::Kind::unavailable) return known;

  // With no catalog to go by, or only one that may be stale or partial, each node is asked what it holds.
  const auto addresses = node_addresses();
  TW_TRY(addresses);
  control::Locations heard = RollCall(*enquirer_, *addresses).locate(id, first_shard, end_shard, seeds);
  control::Locations all = std::move(known).value_or(control::Locations{});
  add_hearsay(all, std::move(heard));
  return all;
}

Result<std::vector<std::string>> Client::node_addresses() {
  return cluster_as_told(~JobId{0}).map(
      [](const control::ClusterStatus& cluster) { return addresses_in(cluster.view); });
}

Result<Client::Snapshot> Client::snapshot(JobId id) {
  auto outcome = enquirer_->ask(ask::Status{.job = id, .exact = true});
  const bool confirmed = outcome && outcome->confirmed;
  Result<JobStatus> status = status_in(std::move(outcome), *enquirer_);
  TW_TRY(status);
  id = status->id;
  bool in_doubt = !confirmed && !status->digest && !control::has_ended(status->state);
  if (in_doubt && enquirer_->registry_answered()) {
    if (const std::optional<JobStatus> recorded = recorded_status(id)) {
      if (recorded->state == JobState::deleted) return tl::unexpected(control::no_such_job(id));
      if (control::has_ended(recorded->state)) status = *recorded;
      in_doubt = false;
    }
  }
  Result<job::Job> job = definition(id);
  TW_TRY(job);
  Snapshot snapshot{std::move(*status), std::move(*job), in_doubt};
  if (in_doubt) canvass(snapshot);
  return snapshot;
}

// Only a registry that is settled knows all that the disks do.
std::optional<JobStatus> Client::recorded_status(JobId id) {
  const auto disks = wire::decode<control::DiskRecord>(value_in_registry(*connection_, control::keys::disks));
  if (!disks || !disks->is_settled) return std::nullopt;
  const auto record =
      stored::decode<control::JobRecord>(value_in_registry(*connection_, control::keys::record(id)));
  if (!record) return std::nullopt;
  JobStatus status = record->status;
  if (!control::is_stopped(status.state)) return status;
  status.mark = record->mark();
  if (const auto later =
          stored::decode<control::HighWaterMark>(value_in_registry(*connection_, control::keys::mark(id))))
    status.mark->raise(*later);
  return status;
}

// Without etcd. Any node may know that the job is done, but no number of them can rule that out: two that
// they have never heard of may have joined, and finished it.
void Client::canvass(Snapshot& snapshot) {
  const JobId id = snapshot.status.id;
  const auto addresses = node_addresses();
  if (!addresses) return;
  for (const control::Answer& answer : enquirer_->ask_each(*addresses, ask::Status{id})) {
    const auto* status = std::get_if<JobStatus>(&answer);
    if (status == nullptr || !status->digest) continue;
    snapshot.status = *status;
    snapshot.may_be_done = false;
    return;
  }
  snapshot.seems_unfinished = RollCall(*enquirer_, *addresses).finds_unfinished(id, snapshot.job);
}

Result<control::LoadHistory> Client::load_history() {
  return answer_in<control::LoadHistory>(enquirer_->ask(ask::Load{}));
}

Result<JobStatus> Client::wait(JobId id, const Watcher& watch) {
  Result<JobStatus> latest = unavailable("waiting for the cluster to answer");
  for (bool wanted = true, first = true, seen = false; wanted; first = false) {
    auto outcome = enquirer_->ask(ask::Status{.job = id, .linger = !first, .seen = seen},
                                  [&] { return wanted = watch(latest); });
    if (!wanted) break;
    seen |= outcome && outcome->confirmed;
    const bool hearsay = outcome && !outcome->from_coordinator;
    latest = status_in(std::move(outcome), *enquirer_);
    if (latest) id = latest->id;
    if (hearsay && latest && latest->state == JobState::done) latest = unavailable(why_orphaned(*enquirer_));
    if (latest ? control::has_ended(latest->state)
               : latest.error().kind != Error::Kind::unavailable || !enquirer_->has_heard()) {
      break;
    }
  }
  return latest;
}

Result<> Client::report(const job::Crash& crash) {
  return acceptance_in(enquirer_->ask(ask::Crashed{crash}));
}

Result<> Client::set_service(std::vector<std::string> addresses, membership::Service service) {
  reread_.clear();
  for (ask::SetService change{std::move(addresses), service, 0};;) {
    auto outcome = only_confirmed(enquirer_->ask(change));
    const auto* outdated = outcome ? std::get_if<control::Outdated>(&outcome->answer) : nullptr;
    if (outdated == nullptr) return acceptance_in(std::move(outcome));
    change.before = outdated->before;
  }
}

Result<control::Departure> Client::departure(const std::vector<std::string>& addresses,
                                             const std::function<bool()>& go_on) {
  if (std::exchange(leaving_, addresses) != addresses) reread_.clear();
  // The last word is the coordinator's, once it has heard of whatever the rereading found. What was reread
  // counts only if the nodes have been in its sight all along, or it may have left out what they hold.
  std::set<JobId> passed;
  std::string hindrance;
  for (std::uint64_t basis = 0;;) {
    auto departure = answer_in<control::Departure>(only_confirmed(enquirer_->ask(ask::Drained{addresses})));
    TW_TRY(departure);
    if (std::exchange(basis, departure->basis) == departure->basis) reread_.merge(passed);
    passed.clear();
    if (departure->hindrance.empty()) departure->hindrance = hindrance;
    if (!departure->hindrance.empty()) return departure;
    std::erase_if(departure->estates,
                  [this](const control::Estate& each) { return reread_.contains(each.job); });
    if (departure->estates.empty()) {
      reread_.clear();
      return departure;
    }
    const platform::Instant began = connection_->clock().now();
    for (const control::Estate& estate : departure->estates) {
      if (!passed.empty() && connection_->clock().now() - began > unconfirmed_time_max) break;
      const Result<bool> can = go_on() ? can_do_without(*this, estate, addresses, go_on) : false;
      if (!can && can.error().kind != Error::Kind::bad_input) return tl::unexpected(can.error());
      if (can.value_or(true))  // it may have been deleted
        passed.insert(estate.job);
      else if (hindrance.empty())
        hindrance =
            fmt::format("the other copies of job {} are being reread, and made again where they are damaged",
                        control::job_id_text(estate.job));
    }
  }
}

Result<> Client::cancel(JobId id) { return acceptance_in(enquirer_->ask(ask::Cancel{id})); }

Result<> Client::erase(JobId id) { return acceptance_in(enquirer_->ask(ask::Delete{id})); }

Result<> Client::begin() { return acceptance_in(only_confirmed(enquirer_->ask(ask::Begin{}))); }

Result<> Client::forget_disks(const store::DiskAddresses& disks, bool unlisted) {
  ask::ForgetDisks request{.unlisted = unlisted};
  for (const auto& [disk, address] : disks) request.disks.push_back(disk);
  return acceptance_in(only_confirmed(enquirer_->ask(std::move(request))));
}

}  // namespace tidewright::client

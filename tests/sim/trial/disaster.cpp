#include "sim/trial/disaster.hpp"

#include <fmt/format.h>

#include "client/results.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using control::JobStatus;

constexpr Duration recovery_max = 3min;

Drive::Files after_the_worst_power_loss(const Drive& drive) {
  Drive::Files kept;
  for (const auto& [name, file] : drive.files())
    if (file.name_synced) kept[name] = {file.durable(), file.synced_bytes, true};
  return kept;
}

auto insist(client::Client& client, const auto& ask) {
  for (;; sleep(client, 200ms))
    if (auto answer = ask(); answer || answer.error().kind != Error::Kind::unavailable) return answer;
}

Result<> read_whole(client::Client& client, JobId id, const SampleJob& sample) {
  const Result<client::Results> results = client::Results::open(client, id);
  TW_TRY(results);
  if (results->may_be_done()) return unavailable("nobody can tell yet");
  if (results->status().digest != sample.digest) return failure("it is not done, or has another digest");
  std::vector<job::Track> tracks;
  TW_TRY(results->source()({0, sample.tracks.size()}, [&](std::span<const job::Track> some) {
    tracks.insert(tracks.end(), some.begin(), some.end());
    return Result<>();
  }));
  if (tracks != sample.tracks) return failure("its trajectories differ from the single-machine run's");
  const sums::Cells cells(results->job());
  for (sums::Cell cell = 0; cell < cells.end(); cell = cells.range_of(cells.sheet_of(cell)).end) {
    const Result<sums::Entries> entries = results->sheet(cells.sheet_of(cell));
    TW_TRY(entries);
    if (!std::ranges::equal(*entries, sums::within(sample.sums, cells.range_of(cells.sheet_of(cell)))))
      return failure("a grid differs from the single-machine run's");
  }
  return {};
}

Result<> verify(client::Client& client, JobId id) {
  const Result<client::Verification> found =
      client::Results::open(client, id).and_then([](const auto& results) { return results.verify(); });
  TW_TRY(found);
  return found->sound() ? Result<>() : unavailable("it lacks copies");
}

// An end that was recorded, but that the answer did not show yet, may have gone with etcd.
Result<> see_through(client::Client& client, const JobStatus& shown, JobState recorded,
                     const SampleJob& sample) {
  const Result<JobStatus> end =
      insist(client, [&] { return client.wait(shown.id, [](const auto&) { return true; }); });
  TW_TRY(end);
  const JobState natural = sample.doomed ? JobState::failed : JobState::done;
  if (end->state != (control::has_ended(shown.state) ? shown.state : natural) && end->state != recorded)
    return failure(fmt::format("it ends as {}", control::name_of(end->state)));
  if (end->state != JobState::done) return {};
  TW_TRY(insist(client, [&] { return read_whole(client, shown.id, sample); }));
  return insist(client, [&] { return verify(client, shown.id); });
}

}  // namespace

Disaster::Disaster(const Stage& stage, const control::ClusterStatus& status,
                   const std::set<std::size_t>& victims)
    : struck_at_(stage.world.now()), victims_(victims), drives_(stage.cluster.size()) {
  for (std::size_t node = 0; node < drives_.size(); ++node) {
    const Machine& machine = stage.cluster.machine(node);
    if (machine.running())
      drives_[node] = victims.contains(node) ? Drive::Files() : after_the_worst_power_loss(machine.drive);
  }
  for (const JobStatus& job : status.jobs) {
    const JobState recorded = recorded_[job.id] = stage.onlooker.jobs().at(job.id).state;
    if (recorded != JobState::deleted && stage.durability.copies_wanted(job.id) > victims.size())
      jobs_.push_back(job);
  }
}

void Disaster::play_out(const Scenario& scenario, Dice dice, bool show_logs, Findings& findings) const {
  if (jobs_.empty() || !findings.sound()) return;
  const std::string what = fmt::format("healthy at {:.3f} s, and then without etcd and the drives {{{}}}",
                                       platform::seconds(struck_at_), fmt::join(victims_, " "));
  World world(dice.bits(), scenario.conditions);
  if (show_logs) world.show_logs();
  world.remark("DISASTER " + what);
  Cluster cluster(world, scenario.costs);
  std::vector<std::string> addresses;
  for (std::size_t node = 0; node < drives_.size(); ++node) {
    const node::Settings& settings = scenario.nodes[node].settings;
    cluster.add(settings);
    cluster.idlers.insert(node);
    if (!drives_[node]) continue;
    addresses.push_back(settings.address);
    cluster.machine(node).drive.replace_with(*drives_[node]);
    world.after(dice.between(0ms, 50ms), [&cluster, node] { cluster.start(node); });
  }

  const auto sample_of = [&](const JobStatus& job) -> const SampleJob& {
    const auto name_of = [](const Scenario::Errand& errand) { return errand.job.submission.job.name; };
    return std::ranges::find(scenario.errands, job.name, name_of)->job;
  };
  const JobStatus* at = &jobs_.front();
  Result<> outcome = failure("it was never whole again");
  const auto claim_all = [&](client::Client& client) -> Result<> {
    forget_lost_disks(client, addresses.size());
    // No node takes a task yet, so what is read was stored, and not traced again.
    for (const JobStatus& job : jobs_) {
      at = &job;
      TW_TRY(insist(client, [&] { return client.status(job.id); }));
      if (job.digest) TW_TRY(insist(client, [&] { return read_whole(client, job.id, sample_of(job)); }));
    }
    cluster.idlers.clear();
    // A drain outlives etcd, and may leave too few nodes. The trial's own user would have undone it too.
    TW_TRY(insist(client, [&] { return client.set_service(addresses, membership::Service::serving); }));
    for (const JobStatus& job : jobs_) {
      at = &job;
      TW_TRY(see_through(client, job, recorded_.at(job.id), sample_of(job)));
      findings.mark(fmt::format("a disaster was outlived by a job that was {}", control::name_of(job.state)));
    }
    return {};
  };
  User heir(world, cluster, "heir", [&](client::Client& client) { outcome = claim_all(client); });
  heir.start();
  world.run_until([&] { return heir.finished(); }, recovery_max + scenario.extra_time);
  world.end();
  findings.mark(fmt::format("a disaster took etcd and {} drives", victims_.size()));
  findings.trace = mix(findings.trace + world.scheduler.trace());
  if (outcome) return;
  findings.breach(Promise::safe_when_healthy,
                  fmt::format("job {}: {}: {}", control::job_id_text(at->id), what, outcome.error().message));
}

}  // namespace tidewright::sim

#include "sim/trial/wrecker.hpp"

#include "control/health.hpp"
#include "sim/trial/warden.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t disasters_in_storm_max = 3;

// What the storm took from a job that was stopped is never traced again, so health never returns.
bool is_maimed(const control::JobStatus& job) {
  return control::has_ended(job.state) && !job.digest && job.shortage && job.shortage->missing > 0;
}

}  // namespace

Wrecker::Wrecker(const Stage& stage, Findings& findings, Dice dice)
    : stage_(stage),
      findings_(findings),
      dice_(dice),
      user_(stage.world, stage.cluster, "wrecker", [this](client::Client& client) {
        for (;; sleep(client, 30ms)) {
          const Result<control::ClusterStatus> status = client.cluster_status();
          const control::Health health = status.map(control::Health::of).value_or(control::Health());
          warnings_ = health.warnings;
          if (status && !has_emptied_ && std::ranges::any_of(status->jobs, is_maimed)) rounds_left_ = 0;
          health.is_healthy && !is_outdated(stage_, status->view) ? on_healthy(*status) : states_.clear();
        }
      }) {
  user_.start();
}

// The first such answer after a change is the likeliest to be too early.
void Wrecker::on_healthy(const control::ClusterStatus& status) {
  std::vector<control::JobState> states;
  std::vector<std::size_t> copies;
  for (const control::JobStatus& job : status.jobs) {
    states.push_back(job.state);
    copies.push_back(stage_.durability.copies_wanted(job.id));
  }
  if (is_sated()) {
    if (std::exchange(states_, states) == states || states.empty()) return;
    const std::size_t place =
        ++occasions_ <= disasters_in_storm_max ? occasions_ - 1 : dice_.below(occasions_);
    if (place >= disasters_in_storm_max) return;
    Disaster disaster(stage_, status, choose_victims(status, dice_.one_of(copies) - 1));
    if (occasions_ <= disasters_in_storm_max) return disasters_.push_back(std::move(disaster));
    disasters_[place] = std::move(disaster);
    return;
  }

  --rounds_left_;
  if (copies.empty()) return;
  const std::set<std::size_t> victims = choose_victims(status, std::ranges::min(copies) - 1);
  disasters_.emplace_back(stage_, status, victims);
  // If more are harmed than may be lost, they are only restarted, and so find that out.
  const bool may_be_lost = victims.size() < std::ranges::min(copies);
  for (const std::size_t node : victims) {
    stage_.cluster.machine(node).lose_power();
    stage_.durability.on_death(node);
    if (may_be_lost) {
      has_emptied_ = true;
      stage_.world.remark("FAULT empty disk, since all is healthy: " + stage_.cluster.settings(node).address);
      stage_.durability.damage(node, [](Drive& drive) { drive.replace_with({}); });
      findings_.mark("a drive of a healthy cluster was emptied");
    }
    stage_.world.after(dice_.any_scale(10ms, 8s), [this, node] {
      if (!stage_.cluster.machine(node).running()) stage_.cluster.start(node);
    });
  }
}

// A drive with harm that no node can know of is one of them. The others hold whatever has the fewest copies.
std::set<std::size_t> Wrecker::choose_victims(const control::ClusterStatus& status, std::size_t count) {
  const Durability& durability = stage_.durability;
  std::set<std::size_t> victims;
  std::map<store::ChunkKey, std::vector<std::size_t>> holders;
  for (std::size_t node = 0; node < stage_.cluster.size(); ++node) {
    if (durability.is_harmed_unnoticed(node)) victims.insert(node);
    if (victims.contains(node) || !stage_.cluster.machine(node).running()) continue;
    for (const store::ChunkKey& key : durability.all_on(node)) holders[key].push_back(node);
  }
  std::vector<std::vector<std::size_t>> choices;
  const bool only_inputs = dice_.chance(0.5);  // which are few, and would seldom be drawn
  for (const control::JobStatus& job : status.jobs) {
    if (durability.copies_wanted(job.id) <= count) continue;
    std::set<store::ChunkKey> keys = durability.inputs_of(job.id);
    if (job.digest && !only_inputs) keys.merge(durability.results_of(job.id));
    for (const store::ChunkKey& key : keys) dice_.shuffle(choices.emplace_back(holders[key]));
  }
  dice_.shuffle(choices);
  std::ranges::stable_sort(choices, {}, [](const auto& nodes) { return nodes.size(); });
  for (const std::vector<std::size_t>& nodes : choices) {
    for (const std::size_t node : nodes)
      if (victims.size() < count) victims.insert(node);
  }
  return victims;
}

}  // namespace tidewright::sim

#include "sim/trial/drainer.hpp"

#include <fmt/format.h>

#include "store/seeds.hpp"

namespace tidewright::sim {
namespace {

using membership::Service;

// Only of jobs that were done before the question: a running one may have chunks on their way.
void judge_safety(const Stage& stage, const std::set<std::size_t>& leaving,
                  const std::map<JobId, control::JobStatus>& jobs, Findings& findings) {
  findings.mark("nodes were safe to stop");
  if (stage.durability.any_damage()) return;
  std::map<store::ChunkKey, std::size_t> staying;
  for (std::size_t node = 0; node < stage.cluster.size(); ++node)
    for (const store::ChunkKey& key : stage.durability.chunks_on(node))
      staying[key] += leaving.contains(node) ? 0 : 1;
  for (const auto& [key, copies] : staying) {
    const JobId id = jobs.contains(key.job) ? key.job : store::seeds_id(key.job);
    if (!jobs.contains(id) || jobs.at(id).state != control::JobState::done ||
        stage.onlooker.jobs().at(id).state != control::JobState::done)
      continue;
    findings.marks[id == key.job ? "a drain of a done job was judged" : "a drain of a seed file was judged"] =
        1;
    if (copies >= stage.durability.copies_wanted(id)) continue;
    findings.breach(
        Promise::durable_when_done,
        fmt::format("safe to stop, with leg {} of shard {} on {} other drives", key.leg, key.shard, copies));
  }
}

}  // namespace

User::Script drainer(const Stage& stage, Findings& findings, Dice dice) {
  std::set<std::size_t> leaving;
  for (std::size_t draws = dice.between(1, stage.cluster.size()); draws > 0; --draws)
    leaving.insert(dice.below(stage.cluster.size()));
  std::vector<std::string> addresses;
  for (const std::size_t node : leaving) addresses.push_back(stage.cluster.settings(node).address);

  return [=, &findings](client::Client& client) {
    const Duration until = stage.world.now() + 20s;
    for (bool waits = client.set_service(addresses, Service::draining).has_value(); waits;
         sleep(client, 100ms)) {
      const auto jobs = stage.onlooker.jobs();
      const Result<control::Departure> departure =
          client.departure(addresses, [&] { return stage.world.now() < until; });
      const bool is_safe = departure && departure->hindrance.empty();
      if (is_safe) judge_safety(stage, leaving, jobs, findings);
      waits = !is_safe && stage.world.now() < until;
    }
    for (;; sleep(client, 1s)) {
      const Result<> undone = client.set_service(addresses, Service::serving);
      if (undone || undone.error().kind != Error::Kind::unavailable) return;
    }
  };
}

}  // namespace tidewright::sim

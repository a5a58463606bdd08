#include "sim/trial/warden.hpp"

#include <fmt/format.h>

#include "control/health.hpp"
#include "control/inventory_feed.hpp"

namespace tidewright::sim {
namespace {

// A node's incarnation is among the first numbers that it draws.
bool is_running(const Machine& machine, std::uint64_t incarnation) {
  if (!machine.running()) return false;
  std::mt19937_64 random(machine.running()->random_seed);
  for (int draw = 0; draw < 16; ++draw)
    if ((random() | 1) == incarnation) return true;
  return false;
}

}  // namespace

bool is_outdated(const Stage& stage, const membership::View& view) {
  return std::ranges::any_of(view.members, [&](const membership::Member& member) {
    return member.standing != membership::Standing::absent &&
           !is_running(stage.cluster.machine(stage.cluster.index_of(member.address).value()),
                       member.incarnation);
  });
}

void judge_health(const Stage& stage, const control::ClusterStatus& status, Findings& findings) {
  using control::JobState;
  if (status.jobs.empty() || is_outdated(stage, status.view)) return;
  findings.mark(stage.durability.any_damage() ? "health was judged after damage" : "health was judged");
  const std::multiset<store::ChunkKey> held = stage.durability.copies_as_far_as_known();
  for (const control::JobStatus& job : status.jobs) {
    if (stage.onlooker.jobs().at(job.id).state == JobState::deleted) continue;
    const auto demand = [&](std::string_view what, const std::set<store::ChunkKey>& keys) {
      for (const store::ChunkKey& key : keys) {
        if (held.count(key) >= stage.durability.copies_wanted(job.id)) continue;
        findings.breach(Promise::honest_status,
                        fmt::format("job {}: healthy, with {} on {} drives", control::job_id_text(job.id),
                                    what, held.count(key)));
      }
    };
    demand("its deed", {{job.id, control::deed_shard, 0}});
    if (job.state == JobState::failed || job.state == JobState::cancelled) continue;
    demand("some seeds", stage.durability.inputs_of(job.id));
    if (job.digest) demand("a chunk", stage.durability.results_of(job.id));
  }
}

std::function<void(client::Client&)> warden(const Stage& stage, Findings& findings) {
  return [stage, &findings](client::Client& client) {
    for (;; sleep(client, 130ms)) {
      const Result<control::ClusterStatus> status = client.cluster_status();
      if (status && control::Health::of(*status).is_healthy) judge_health(stage, *status, findings);
    }
  };
}

}  // namespace tidewright::sim

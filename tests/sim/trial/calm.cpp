#include "sim/trial/calm.hpp"

#include <fmt/format.h>

namespace tidewright::sim {
namespace {

constexpr Duration spell = 2s;
// For each node and second. Heartbeats take 13 in an idle cluster, and twice that beside a job that is
// paused.
constexpr std::uint64_t frames_max = 40;

std::uint64_t frames_sent(const Cluster& cluster) {
  std::uint64_t frames = 0;
  for (std::size_t node = 0; node < cluster.size(); ++node)
    if (const Process* process = cluster.machine(node).running()) frames += process->network.frames_sent();
  return frames;
}

std::string unrest(const Stage& stage, bool lasts) {
  const std::uint64_t before = frames_sent(stage.cluster);
  stage.world.run_for(spell);
  const std::uint64_t frames = std::max(frames_sent(stage.cluster), before) - before;
  if (const std::uint64_t rate = frames / stage.cluster.size() / (spell / 1s); rate > frames_max)
    return fmt::format("each node sends {} frames a second", rate);
  for (const membership::Member& member : stage.onlooker.view().members) {
    const std::optional<std::size_t> node = stage.cluster.index_of(member.address);
    if (!lasts && member.standing == membership::Standing::absent && node &&
        stage.cluster.machine(*node).running())
      return member.address + " runs, and is called absent";
  }
  return "";
}

}  // namespace

std::string await_calm(const Stage& stage, bool lasts, Duration limit) {
  const Duration until = stage.world.now() + limit;
  std::string wrong = unrest(stage, lasts);
  while (!wrong.empty() && stage.world.now() < until) wrong = unrest(stage, lasts);
  return wrong;
}

}  // namespace tidewright::sim

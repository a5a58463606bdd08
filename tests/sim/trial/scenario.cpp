#include "sim/trial/scenario.hpp"

#include <fmt/format.h>

namespace tidewright::sim {
namespace {

Conditions draw_conditions(Dice dice) {
  Conditions conditions;
  NetworkConditions& network = conditions.network;
  network.latency = dice.any_scale(50us, 10ms);
  network.jitter = dice.any_scale(10us, 2 * network.latency);
  network.bytes_per_second = dice.one_of({1e9, 1e9, 1e7, 2e6});
  if (dice.chance(0.25)) {
    network.socket_bytes = dice.one_of({KiB, 16 * KiB});
    network.queue_bytes_max = dice.one_of({16 * KiB, 256 * KiB});
  }
  conditions.disk.latency = dice.any_scale(20us, 2ms);
  conditions.disk.sync_latency = dice.any_scale(200us, 200ms);
  conditions.registry.latency = dice.any_scale(1ms, 60ms);
  conditions.clock_drift_max = dice.one_of({1e-4, 0.05});
  return conditions;
}

std::vector<Scenario::Node> draw_nodes(Dice dice) {
  // Most faults show in small clusters, and those are quick.
  std::size_t count = dice.chance(0.04) ? dice.between(13, 30) : dice.between(2, dice.one_of({3, 6, 12}));
  // But only above 128 nodes do particles go through gateways: in a third of these.
  if (Dice own = Dice(dice).fork(); own.chance(0.015)) count = own.between(113, 136);
  const std::size_t per_host = dice.one_of<std::size_t>({1, 1, 2, 3, count});
  const bool threaded = dice.chance(0.4), cramped = dice.chance(0.4), stragglers = dice.chance(0.25);
  std::vector<Scenario::Node> nodes(count);
  for (std::size_t index = 0; index < count; ++index) {
    node::Settings& settings = nodes[index].settings;
    settings.host = fmt::format("h{}", index / per_host);
    settings.address = fmt::format("{}:{}", settings.host, index);
    settings.threads = threaded ? dice.between(1, 4) : 1;
    settings.field_memory_bytes = cramped ? dice.one_of({16 * KiB, 64 * KiB, 256 * KiB}) : MiB;
    settings.particle_memory_bytes = cramped ? dice.one_of({KiB, 8 * KiB, MiB}) : 16 * MiB;
    nodes[index].starts_at =
        stragglers && dice.chance(0.4) ? dice.between(500ms, 4s) : dice.between(0ms, 50ms);
  }
  return nodes;
}

std::vector<Scenario::Errand> draw_errands(Dice dice, bool with_grids, bool on_meshes) {
  using Aim = Scenario::Errand::Aim;
  // Ten are more than a cluster traces at once.
  std::vector<Scenario::Errand> errands(dice.chance(0.005) ? 10 : dice.one_of({1, 1, 1, 1, 2, 3}));
  for (std::size_t index = 0; index < errands.size(); ++index) {
    errands[index] = {
        .job = draw_job(dice.fork(), fmt::format("job{}", index), with_grids, on_meshes && index % 3 != 2),
        .submitted_at = dice.between(0s, dice.one_of({1s, 3s})),
        .aim = index > 0 ? dice.one_of({Aim::finish, Aim::cancel, Aim::erase}) : Aim::finish,
        .regret_after = dice.any_scale(10ms, 4s),
        .read_meanwhile = dice.chance(0.7)};
  }
  return errands;
}

}  // namespace

std::uint64_t Scenario::steps() const {
  std::uint64_t steps = 0;
  for (const Errand& errand : errands) steps += errand.job.steps;
  return steps;
}

std::string Scenario::describe() const {
  using platform::seconds;
  std::string text = fmt::format("latency {} s, sync {} s, registry {} s, {} ns a step\n",
                                 seconds(conditions.network.latency), seconds(conditions.disk.sync_latency),
                                 seconds(conditions.registry.latency), costs.step_ns);
  for (const auto& [settings, starts_at] : nodes) {
    text += fmt::format("{}: {} threads, {} KiB for the field and {} for particles, from {} s\n",
                        settings.address, settings.threads, settings.field_memory_bytes / KiB,
                        settings.particle_memory_bytes / KiB, seconds(starts_at));
  }
  for (const Errand& errand : errands) text += "\n" + errand.job.submission.job.text;
  return text;
}

Scenario draw_scenario(Dice dice, bool unequal, bool with_grids, bool on_meshes) {
  Scenario scenario{.conditions = draw_conditions(dice.fork()),
                    .nodes = draw_nodes(dice.fork()),
                    .errands = draw_errands(dice.fork(), with_grids, on_meshes)};
  if (unequal) {
    scenario.errands.resize(std::min<std::size_t>(scenario.errands.size(), 2));
    scenario.errands[0].job = draw_unequal_job(dice.fork(), with_grids);
    scenario.costs.dearness.resize(scenario.errands[0].job.submission.job.field.members);
    for (double& dearness : scenario.costs.dearness) dearness = dice.one_of({0.1, 1.0, 1.0, 3.0});
  }
  // Steps are made dear, so that a tiny job lasts long enough to meet timeouts and chains of faults.
  const Duration stepping = dice.any_scale(unequal ? 1s : 50ms, 6s) * scenario.nodes.size();
  scenario.costs.step_ns = static_cast<double>(stepping.count()) / (scenario.steps() + 1);
  scenario.costs.task_max = dice.one_of({5ms, 15ms, 40ms});
  return scenario;
}

}  // namespace tidewright::sim

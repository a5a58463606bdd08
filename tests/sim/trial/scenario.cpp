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

void draw_long_legs(Dice& dice, Scenario& scenario) {
  const Duration stepping = dice.any_scale(10min, 6h);
  for (Scenario::Errand& errand : scenario.errands) {
    const std::uint64_t particles = dice.between(8, 60);
    errand.job =
        draw_bulky_job(dice.fork(), errand.job.submission.job.name,
                       {particles, dice.between(particles / 8, particles),
                        static_cast<std::uint64_t>(stepping / 1min) + 20, dice.one_of({1U, 2U, 5U})});
    errand.regret_after = dice.between(0s, stepping / 4);
  }
  scenario.costs.step_ns = static_cast<double>(stepping.count()) / (scenario.steps() + 1);
  scenario.costs.overrun_max = 20s;
  // One node may have to do it all, and then count it again.
  scenario.extra_time = 3 * stepping;
  scenario.cue_awaited = stepping / scenario.nodes.size() / 4;
}

void draw_many_shards(Dice& dice, Scenario& scenario) {
  const std::uint64_t steps = dice.between(2, dice.one_of({6, 40}));
  scenario.errands[0].job =
      draw_bulky_job(dice.fork(), "job0", {dice.between(900, 3300), 1, steps, dice.one_of({2U, 2U, 28U})});
  scenario.conditions.disk = {.latency = 10us, .sync_latency = dice.any_scale(20us, 2ms)};
  // As on a real network, a queue has room for a pulse full of orders.
  scenario.conditions.network.queue_bytes_max =
      std::max(scenario.conditions.network.queue_bytes_max, 256 * KiB);
  scenario.conditions.network.bytes_per_second = 1e9;
  scenario.costs.step_ns = 3e9 * scenario.nodes.size() / (scenario.steps() + 1);
  scenario.may_await_spares = false;
  scenario.extra_time = 1h;  // with little memory the shards take turns
}

void draw_old_jobs(Dice& dice, Scenario& scenario) {
  using Aim = Scenario::Errand::Aim;
  const std::uint64_t count = dice.between(20, 120);
  const Duration over = dice.any_scale(1s, 1min);
  for (Scenario::Errand& errand : scenario.errands) errand.submitted_at += over;
  for (std::uint64_t index = 0; index < count; ++index) {
    scenario.errands.push_back(
        {.job = draw_bulky_job(dice.fork(), fmt::format("old{}", index), {dice.between(1, 6), 3, 3, 2}),
         .submitted_at = dice.between(0s, over),
         .aim = dice.one_of({Aim::finish, Aim::finish, Aim::cancel, Aim::erase}),
         .regret_after = dice.any_scale(10ms, 20s)});
  }
  scenario.extra_time += 3s * count;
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

Scenario draw_in_zones(Dice dice) {
  Scenario scenario = draw_scenario(dice.fork(), false, dice.chance(0.2), false);
  while (scenario.nodes.size() < 4 || scenario.nodes.size() > 30) scenario.nodes = draw_nodes(dice.fork());
  const std::uint64_t zones = dice.between(1, 4);
  std::map<std::string, std::string> zone_of_host;
  for (auto& [settings, starts_at] : scenario.nodes) {
    const std::string drawn = dice.chance(0.1) ? "" : fmt::format("z{}", dice.below(zones));
    settings.zone = zone_of_host.try_emplace(settings.host, drawn).first->second;
  }
  for (Scenario::Errand& errand : scenario.errands) errand.job.submission.job.copies = dice.one_of({2U, 3U});
  return scenario;
}

Scenario draw_for_a_wrecker(Dice dice) {
  using Aim = Scenario::Errand::Aim;
  Scenario scenario = draw_in_zones(dice.fork());
  scenario.nodes.resize(std::min<std::size_t>(scenario.nodes.size(), 12));
  const std::uint32_t members = dice.one_of({0U, 3U});
  for (std::size_t node = 0; node < members; ++node)
    scenario.nodes[node].settings.etcd_room = [members] { return control::EtcdRoom{GiB, members}; };
  for (std::uint64_t left = dice.between(1, 6); left > 0; --left) {
    const std::string text = fmt::format("name = 'tiny{}'", left) + R"(
field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
particles.count = 2
physics.name = "rk4"
tuning.shard_size = 2
)";
    SampleJob job = dice.chance(0.5) ? listed_sample_job(dice.fork(), text) : sample_job(text);
    job.submission.job.copies = dice.one_of({2U, 3U});
    scenario.errands.push_back({.job = std::move(job),
                                .submitted_at = dice.between(0s, 6s),
                                .aim = dice.one_of({Aim::finish, Aim::finish, Aim::cancel}),
                                .regret_after = dice.any_scale(1ms, 100ms)});
  }
  if (dice.chance(0.3))
    for (Scenario::Errand& errand : scenario.errands) errand.job.submission.job.copies = 3;
  return scenario;
}

Scenario draw_on_shared_hosts(Dice dice) {
  Scenario scenario = draw_in_zones(dice.fork());
  // In a smaller cluster no node is called starved.
  while (scenario.nodes.size() < 6 || scenario.nodes.size() > 30) scenario = draw_in_zones(dice.fork());
  scenario.errands.resize(std::min<std::size_t>(scenario.errands.size(), 2));
  for (Scenario::Errand& errand : scenario.errands)
    errand.job = draw_job_with_owners(dice.fork(), errand.job.submission.job.name);
  const Duration stepping = dice.any_scale(3s, 20s) * scenario.nodes.size();
  scenario.costs.step_ns = static_cast<double>(stepping.count()) / (scenario.steps() + 1);
  scenario.costs.tells_processor_time = true;
  scenario.extra_time = 4 * stepping;  // one starved node may have to do it all
  return scenario;
}

Scenario draw_long_haul(Dice dice) {
  Scenario scenario = draw_scenario(dice.fork(), false, dice.chance(0.5), false);
  // An hour of heartbeats is dear, and more nodes would leave room for every shard.
  scenario.nodes.resize(std::min<std::size_t>(scenario.nodes.size(), dice.one_of({3, 3, 5})));
  scenario.errands.resize(std::min<std::size_t>(scenario.errands.size(), 3));
  const auto [trait, draw] = dice.one_of<std::pair<const char*, void (*)(Dice&, Scenario&)>>(
      {{"long legs", draw_long_legs},
       {"many shards", draw_many_shards},
       {"many old jobs", draw_old_jobs},
       {"a long fault", [](Dice& own, Scenario& it) { it.long_fault = own.any_scale(3min, 2h); }}});
  scenario.trait = trait;
  draw(dice, scenario);
  if (scenario.long_fault == 0s && dice.chance(0.25)) scenario.long_fault = dice.any_scale(1min, 10min);
  for (Scenario::Errand& errand : scenario.errands) errand.read_period_max = 1min;
  return scenario;
}

}  // namespace tidewright::sim

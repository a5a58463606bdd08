// Parts for telling a fault as a short script. A seed's run changes with every change to the protocols,
// so what a seed once found is kept as a story, which goes on meaning the same.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

// A node on each of `hosts`, of which the first starts first and so coordinates, and one job that is
// submitted at 1 s and lasts a few seconds.
inline Scenario plain_scenario(const std::vector<std::string>& hosts) {
  Scenario scenario;
  for (const std::string& host : hosts) {
    const std::size_t index = scenario.nodes.size();
    scenario.nodes.push_back(
        {{.address = fmt::format("{}:{}", host, index), .host = host, .field_memory_bytes = MiB},
         20ms * index});
  }
  scenario.errands.push_back({.job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 8, step = 0.03125, record_every = 0.125}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 16})"),
                              .submitted_at = 1s,
                              .read_meanwhile = true});
  scenario.costs = {.step_ns = 3e9 * hosts.size() / scenario.steps(), .task_max = 10ms};
  return scenario;
}

inline Findings tell(Scenario scenario, std::function<void(const Stage&)> story) {
  return run_trial(1, {.show_logs = std::getenv("TIDEWRIGHT_SHOW_LOGS") != nullptr,
                       .scenario = std::move(scenario),
                       .meddle = std::move(story)});
}

inline void cut_one_way(const Stage& stage, std::size_t from, std::size_t to) {
  stage.world.fabric.cut(stage.cluster.machine(from).number, stage.cluster.machine(to).number);
}

inline void cut_link(const Stage& stage, std::size_t one, std::size_t other) {
  cut_one_way(stage, one, other);
  cut_one_way(stage, other, one);
}

inline void deafen(const Stage& stage, std::size_t node) {
  for (std::size_t other = 0; other < stage.cluster.size(); ++other) {
    if (other != node) cut_one_way(stage, other, node);
  }
}

// Sees frames before the onlooker does, and drops those for which it returns true.
inline void drop_frames(
    const Stage& stage,
    std::function<bool(std::size_t from, std::size_t to, platform::Channel, ByteView)> drop) {
  auto& tap = stage.world.fabric.tap;
  tap = [drop, next = tap](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
    return !drop(from, to, channel, frame) && next(from, to, channel, frame);
  };
}

}  // namespace tidewright::sim

#define EXPECT_SOUND(findings) EXPECT_EQ((findings).how, "")

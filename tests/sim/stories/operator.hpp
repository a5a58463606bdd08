// For stories in which an operator acts on a cluster, and waits for what follows.
#pragma once

#include "control/health.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {

using Indices = std::vector<std::size_t>;

// Node i is in zone i modulo `zones`. Of 12 nodes in 3 zones, each is then a set of four by their numbers.
inline Scenario in_zones(std::size_t nodes, std::size_t zones, std::uint32_t copies = 2) {
  std::vector<std::string> hosts(nodes);
  for (std::size_t node = 0; node < nodes; ++node) hosts[node] = fmt::format("h{}", node);
  Scenario scenario = plain_scenario(hosts);
  for (std::size_t node = 0; zones > 0 && node < nodes; ++node)
    scenario.nodes[node].settings.zone = fmt::format("z{}", node % zones);
  scenario.errands[0].job.submission.job.copies = copies;
  return scenario;
}

class Operator {
 public:
  Operator(client::Client& its_client, const Stage& its_stage)
      : client(its_client), stage(its_stage), id(stage.onlooker.jobs().begin()->first) {}

  bool await(const std::function<bool()>& condition, Duration limit = 60s) {
    for (const Duration end = stage.world.now() + limit; !condition(); sleep(client, 5ms))
      if (stage.world.now() > end) return false;
    return true;
  }
  bool await_done(Duration limit = 60s) {
    return await([&] { return stage.onlooker.jobs().at(id).state == control::JobState::done; }, limit);
  }
  bool await_health() {
    return await([&] {
      return client.cluster_status().map(control::Health::of).value_or(control::Health()).is_healthy;
    });
  }

  std::vector<std::string> addresses(const Indices& nodes) const {
    std::vector<std::string> all;
    for (const std::size_t node : nodes) all.push_back(stage.cluster.settings(node).address);
    return all;
  }
  Result<> set(const Indices& nodes, membership::Service service) {
    return client.set_service(addresses(nodes), service);
  }
  bool await_drained(const Indices& nodes, Duration limit = 60s) {
    return await(
        [&] {
          const auto departure = client.departure(addresses(nodes));
          return departure && departure->hindrance.empty();
        },
        limit);
  }

  void destroy(const Indices& nodes) {
    for (const std::size_t node : nodes) {
      stage.cluster.machine(node).lose_power();
      stage.durability.damage(node, [](Drive& drive) { drive.replace_with({}); });
    }
  }
  // The fewest that any chunk has, by the drives' own bytes.
  std::size_t copies() const { return stage.durability.cover(id).drives; }
  std::size_t coordinator() const { return stage.cluster.index_of(stage.onlooker.lead()).value(); }

  client::Client& client;
  const Stage& stage;
  const JobId id;
};

// The operator begins at 2 s, while the job runs.
inline void operate(Scenario scenario, const std::function<void(Operator&)>& script, Duration limit = 100s) {
  // A job that comes late keeps the trial going, and must be done by the nodes that are left.
  scenario.errands.push_back({.job = sample_job(R"(
      name = "late"
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
      particles.count = 8
      physics.name = "rk4")"),
                              .submitted_at = limit});
  std::optional<User> user;
  EXPECT_SOUND(tell(std::move(scenario), [&](const Stage& stage) {
    user.emplace(stage.world, stage.cluster, "operator", [&script, stage](client::Client& client) {
      Operator person(client, stage);
      script(person);
    });
    stage.world.after(2s, [&] { user->start(); });
  }));
  EXPECT_TRUE(user->finished());
}

}  // namespace tidewright::sim

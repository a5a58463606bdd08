// Ways to harm a simulated cluster's registry and disks, and to see what is left.
#pragma once

#include "control/keys.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control::losses {

using Backup = sim::RegistryService::Backup;

constexpr std::uint32_t shards = 3, legs = 3;

inline job::Digest finish(Cluster& cluster, JobId id) {
  cluster.submit(id, shards, legs);
  EXPECT_TRUE(cluster.await(id, JobState::done, 20s));
  return cluster.status(id).digest.value();
}

inline void cut_power(Cluster& cluster) {
  for (const Cluster::Node& node : cluster.nodes)
    if (node.machine->running() != nullptr) node.machine->lose_power();
}

inline void start_the_stopped(Cluster& cluster) {
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node)
    if (cluster.nodes[node].machine->running() == nullptr) cluster.start(node);
}

// Nodes that begin again may be numbered anew, so the coordinator is found by asking each.
inline Answer ask_all(Cluster& cluster, const Question& question) {
  for (NodeId attempt = 0; attempt < 400; ++attempt, cluster.world.run_for(50ms)) {
    const NodeId node = attempt % cluster.nodes.size();
    if (cluster.nodes[node].machine->running() == nullptr) continue;
    const std::optional<Reply> reply = cluster.ask(node, question);
    const auto* error = reply ? std::get_if<Error>(&reply->answer) : nullptr;
    if (error != nullptr && error->kind == Error::Kind::unavailable) continue;
    if (reply && (reply->confirmed || std::holds_alternative<job::Job>(reply->answer))) return reply->answer;
  }
  return Error{Error::Kind::unavailable, "no answer"};
}

// Forgets the awaited disks, once the running nodes are ready but for those that are `cut_off`. Some disk
// must have a list.
inline void forget_lost_disks(Cluster& cluster, int cut_off = 0) {
  const auto runs = [](const Cluster::Node& node) { return node.machine->running() != nullptr; };
  EXPECT_TRUE(cluster.await(
      [&] {
        const Answer answer = ask_all(cluster, ask::Cluster{});
        const auto* status = std::get_if<ClusterStatus>(&answer);
        if (status == nullptr || std::ranges::count(status->nodes, true, &NodeStatus::ready) <
                                     std::ranges::count_if(cluster.nodes, runs) - cut_off)
          return false;
        ask::ForgetDisks request;
        for (const auto& [disk, address] : status->awaited) request.disks.push_back(disk);
        if (!status->knows_jobs) ask_all(cluster, request);
        return status->knows_jobs;
      },
      60s));
}

inline bool is_denied(const Answer& answer) {
  return std::holds_alternative<Error>(answer) && std::get<Error>(answer).kind == Error::Kind::bad_input;
}

// It may be `repairing` for a while, but never anything else.
inline void expect_done(Cluster& cluster, JobId id, job::Digest digest) {
  const auto is_done = [&] {
    const Answer answer = ask_all(cluster, ask::Status{id});
    const auto* status = std::get_if<JobStatus>(&answer);
    EXPECT_TRUE(status != nullptr && status->digest == digest) << "job " << id;
    return status == nullptr || status->state != JobState::repairing;
  };
  EXPECT_TRUE(cluster.await(is_done, 60s));
  EXPECT_TRUE(std::holds_alternative<job::Job>(ask_all(cluster, ask::Definition{id})));
  EXPECT_GE(cluster.least_copies(id, shards, legs), 2);
}

inline void damage(Cluster& cluster, const std::string& prefix) {
  Backup backup = cluster.world.registry.backup();
  for (auto& [key, entry] : backup.entries) {
    if (key.starts_with(prefix)) entry = {key, {}, entry.revision, true};
  }
  cluster.world.registry.go_back_to(backup);
}

inline void set_latency(Cluster& cluster, std::size_t node, std::chrono::duration<double> latency) {
  cluster.nodes[node].machine->running()->disk.slow_down(latency / cluster.world.conditions.disk.latency);
}

inline void remove_files(Cluster::Node& node, std::string_view suffix) {
  sim::Drive::Files files = node.machine->drive.files();
  std::erase_if(files, [&](const auto& file) { return file.first.ends_with(suffix); });
  node.machine->drive.replace_with(files);
}

}  // namespace tidewright::control::losses

// Stores on simulated machines, with the test in the coordinator's place.
#pragma once

#include <gtest/gtest.h>

#include "sim/world/world.hpp"
#include "store/store.hpp"
#include "unit/store/sample.hpp"

namespace tidewright::store {

using namespace std::chrono_literals;
using Nodes = std::vector<NodeId>;

class Cluster {
 public:
  explicit Cluster(std::size_t nodes, std::size_t hosts = 1, std::uint64_t seed = 1)
      : world(seed), stores_(nodes) {
    for (std::size_t i = 0; i < nodes; ++i) {
      machines_.push_back(&world.add_machine("n" + std::to_string(i) + ":1"));
      view.members.push_back({.address = machines_[i]->address, .host = std::to_string(i * hosts / nodes)});
    }
    for (NodeId node = 0; node < nodes; ++node) start(node);
  }

  sim::Machine& machine(NodeId node) { return *machines_[node]; }
  sim::Drive& drive(NodeId node) { return machines_[node]->drive; }
  // All that is on a drive but the few lines that list its files.
  std::uint64_t bytes_beside_list(NodeId node) {
    std::uint64_t list_bytes = 0;
    for (const auto& [name, file] : drive(node).files())
      if (name.ends_with(".disk")) list_bytes += file.bytes.size();
    EXPECT_LE(list_bytes, 256U);
    return drive(node).used_bytes() - list_bytes;
  }
  Store& operator[](NodeId node) { return *stores_[node]; }

  // Returns once it has checked its disk, and everyone has the new view.
  void start(NodeId node) {
    sim::Process& process = machine(node).start();
    stores_[node] = &process.host<Store>(process.platform(), 0, particle_memory_bytes);
    EXPECT_TRUE(world.run_until([&] { return stores_[node]->health().checked; }, 60s));
    view.members[node].disk = *stores_[node]->disk();
    ++view.members[node].incarnation;
    set_standing(node, membership::Standing::present);
  }

  void set_standing(NodeId changed, membership::Standing standing) {
    view.members[changed].standing = standing;
    const auto shared = std::make_shared<const membership::View>(view);
    for (NodeId node = 0; node < stores_.size(); ++node) {
      if (machine(node).running() != nullptr) stores_[node]->set_view(shared, node);
    }
  }

  void begin_keep(NodeId home, ChunkKey key, int variant = 0) {
    kept.erase(key);
    stores_[home]->keep(key, sample::chunk(job, key, variant), [this, key] { kept.insert(key); });
  }
  bool await(ChunkKey key, sim::Duration limit) {
    return world.run_until([&] { return kept.contains(key); }, limit);
  }
  // The usual limit, and the pause before a disk on which damage was found is read back.
  static constexpr sim::Duration with_read_back = 100ms + 250ms;
  bool keep(NodeId home, ChunkKey key, sim::Duration limit = 100ms) {
    begin_keep(home, key);
    return await(key, limit);
  }
  void keep_shard(NodeId home, std::uint32_t shard) {
    for (std::uint32_t leg = 0; leg < job.legs(); ++leg) EXPECT_TRUE(keep(home, {sample::id, shard, leg}));
  }

  // By the inventories of the running nodes.
  Nodes holders(ChunkKey key) {
    Nodes nodes;
    for (NodeId node = 0; node < stores_.size(); ++node) {
      if (machine(node).running() == nullptr) continue;
      for (const Holding& held : stores_[node]->holdings()) {
        if (held.job == key.job && held.shard == key.shard && held.first_leg <= key.leg &&
            key.leg < held.end_leg) {
          nodes.push_back(node);
        }
      }
    }
    return nodes;
  }

  // By what the worst power loss would leave on the drives.
  Nodes durable_on(ChunkKey key) {
    const SharedBytes chunk = sample::chunk(job, key);
    Nodes nodes;
    for (NodeId node = 0; node < stores_.size(); ++node) {
      if (std::ranges::any_of(drive(node).files(), [&](const auto& file) {
            const Bytes durable = file.second.durable();
            return !std::ranges::search(durable, *chunk).empty();
          })) {
        nodes.push_back(node);
      }
    }
    return nodes;
  }

  // Changes the files under a node's feet.
  void tamper(NodeId node, const std::function<void(Bytes&)>& change) {
    sim::Drive::Files files = drive(node).files();
    for (auto& [name, file] : files) {
      if (name.ends_with(".chunks")) change(file.bytes);
      file.synced_bytes = std::min(file.synced_bytes, file.bytes.size());
    }
    drive(node).replace_with(std::move(files));
  }
  void damage(NodeId node, ChunkKey key, std::size_t at = 1000) {
    const SharedBytes chunk = sample::chunk(job, key);
    tamper(node, [&](Bytes& bytes) {
      if (const auto found = std::ranges::search(bytes, *chunk); !found.empty()) found[at] ^= std::byte{4};
    });
  }

  job::Job job = sample::make_job();
  std::size_t particle_memory_bytes = 0;  // of nodes that start from now on
  std::set<ChunkKey> kept;
  membership::View view;
  sim::World world;

 private:
  std::vector<sim::Machine*> machines_;
  std::vector<Store*> stores_;
};

}  // namespace tidewright::store

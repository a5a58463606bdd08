// One node: all its protocols, wired together. It decides, and its shell acts: the real shell has
// threads and sockets, and the simulator's has neither.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "control/etcd_room.hpp"
#include "control/reign.hpp"
#include "control/seed_vault.hpp"
#include "job/activity.hpp"
#include "job/crash.hpp"
#include "platform/platform.hpp"
#include "supply/supply.hpp"
#include "traversal/task.hpp"

namespace tidewright::node {

struct Settings {
  std::string address;  // "host:port"
  std::string host;
  std::string zone;
  std::uint64_t cluster_id = 0, opening = 0;
  std::uint16_t threads = 1;
  std::uint64_t field_memory_bytes = 256 * MiB;
  std::uint64_t particle_memory_bytes = 256 * MiB;  // for homes, and particles that wait
  std::uint64_t cache_disk_bytes = 0;               // for wind, as it was read
  std::uint64_t spared_disk_bytes = 0;              // results never take them
  std::uint32_t cores = 0;                  // of the machine, which other nodes may share; 0 if unknown
  std::function<std::string()> etcd_fault;  // if it runs a member of etcd: why that has no vote, or nothing
  std::vector<job::Crash> crashes;          // of its earlier runs
  control::Renewal renewal;
  control::EtcdGauge etcd_room;
  std::string seed_folder;                   // beside etcd's members, if no node runs them
  control::SeedVault* seed_vault = nullptr;  // the shell makes it of that
  // Cuts a visit short by the real clock, so the simulator leaves it alone.
  platform::Duration visit_time_max = platform::Duration::max();
  supply::AwaitLoop await_loop;                             // the simulator has none
  std::function<platform::Duration()> loop_processor_time;  // so far; nor has it this
};

// Called on the event loop only. After any callback from the platform there may be a new task.
class Node {
 public:
  Node(platform::Platform platform, Settings settings);
  ~Node();

  // Work for an idle stepping thread, or null. The caller bounds how many are out at once.
  std::unique_ptr<traversal::Task> next_task(std::span<const JobId> jobs_left_out = {});
  // Takes back a task that has run for `took`.
  void finish(std::unique_ptr<traversal::Task> task, platform::Duration took);
  // When there is no task: how long to let events gather before looking at them.
  platform::Duration nap() const;
  // Time that the shell spent running the event loop, for `status`.
  void account_for_loop(platform::Duration took);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewright::node

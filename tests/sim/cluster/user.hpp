// Someone who uses the cluster through the shipped client, from a machine of their own.
#pragma once

#include "client/client.hpp"
#include "sim/cluster/cluster.hpp"

namespace tidewright::sim {

class User {
 public:
  // It may block in any call of the client. If its process is killed it is unwound from there.
  using Script = std::function<void(client::Client&)>;

  User(World& world, const Cluster& cluster, std::string name, Script script);

  // Runs the script from its beginning, in a new process, unless it is running or has finished.
  void start();
  bool finished() const { return finished_; }
  Machine& machine() const { return machine_; }

 private:
  class Session;

  const Cluster& cluster_;
  Machine& machine_;
  const Script script_;
  bool finished_ = false;
};

// Forgets the disks that a new registry awaits, once so many nodes are ready. Some disk must have a list.
void forget_lost_disks(client::Client& client, std::size_t nodes);

// From a script.
inline void sleep(client::Client& client, Duration duration) {
  client.connection().run_until([] { return false; }, duration);
}

}  // namespace tidewright::sim

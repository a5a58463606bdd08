// A client's way into a cluster: its own event loop, run only while a call waits. For one thread.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "platform/real/services.hpp"

namespace tidewright::client {

class Connection {
 public:
  // Reads the cluster file, and contacts nobody yet.
  static Result<std::unique_ptr<Connection>> open(const std::filesystem::path& cluster_file);

  platform::Clock& clock() { return *clock_; }
  // Client listens on Channel::control; Channel::store is the reader's.
  platform::Network& network() { return *network_; }
  platform::Registry& registry();
  const std::filesystem::path& path() const { return path_; }
  const platform::ClusterFile& cluster() const { return cluster_; }

  // Runs the loop until `done`, or for `limit` at most. Returns done(). Not from inside a callback.
  bool run_until(const std::function<bool()>& done, platform::Duration limit);

 private:
  Connection(std::filesystem::path path, platform::ClusterFile cluster);

  std::filesystem::path path_;
  platform::ClusterFile cluster_;
  platform::EventLoop loop_;
  std::unique_ptr<platform::Clock> clock_;
  std::unique_ptr<platform::Network> network_;
  std::unique_ptr<platform::Registry> registry_;
};

}  // namespace tidewright::client

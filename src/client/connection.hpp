// A client's way into a cluster: its own event loop, run only while a call waits. For one thread.
// A client knows the world through this alone, so the simulator can give it another.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "platform/overlay.hpp"
#include "platform/real/services.hpp"

namespace tidewright::client {

class Connection {
 public:
  // Reads the cluster file, and contacts nobody yet.
  static Result<std::unique_ptr<Connection>> open(const std::filesystem::path& cluster_file);
  // With the contents that the file had earlier: its path may have gone to another cluster since.
  static std::unique_ptr<Connection> open(const std::filesystem::path& cluster_file,
                                          platform::ClusterFile contents);
  virtual ~Connection() = default;

  virtual platform::Clock& clock() = 0;
  // Client listens on Channel::control; Channel::store is the reader's.
  virtual platform::Overlay& network() = 0;
  virtual platform::Registry& registry() = 0;
  virtual std::uint64_t random() = 0;
  const std::filesystem::path& path() const { return path_; }
  const platform::ClusterFile& cluster() const { return cluster_; }
  // If a node has the keys but cannot be spoken with: its version, and this program's.
  const std::optional<std::pair<std::string, std::string>>& versions_at_odds() const {
    return versions_at_odds_;
  }

  // Runs the loop until `done`, or for `limit` at most. Returns done(). Not from inside a callback.
  virtual bool run_until(const std::function<bool()>& done, platform::Duration limit) = 0;

 protected:
  Connection(std::filesystem::path path, platform::ClusterFile cluster)
      : path_(std::move(path)), cluster_(std::move(cluster)) {}

  std::optional<std::pair<std::string, std::string>> versions_at_odds_;

 private:
  std::filesystem::path path_;
  platform::ClusterFile cluster_;
};

}  // namespace tidewright::client

#include "client/connection.hpp"

namespace tidewright::client {

Result<std::unique_ptr<Connection>> Connection::open(const std::filesystem::path& cluster_file) {
  auto cluster = platform::ClusterFile::load(cluster_file);
  TW_TRY(cluster);
  return std::unique_ptr<Connection>(new Connection(cluster_file, std::move(*cluster)));
}

Connection::Connection(std::filesystem::path path, platform::ClusterFile cluster)
    : path_(std::move(path)),
      cluster_(std::move(cluster)),
      clock_(platform::make_clock(loop_)),
      network_(platform::make_client_network(loop_, cluster_)) {}

// Most calls are answered by the nodes alone, and so never pay for a handshake with etcd.
platform::Registry& Connection::registry() {
  if (!registry_) registry_ = platform::make_registry(loop_, cluster_);
  return *registry_;
}

bool Connection::run_until(const std::function<bool()>& done, platform::Duration limit) {
  bool late = false;
  const auto alarm = clock_->alarm([&] { late = true; });
  alarm->set(limit);
  while (!done() && !late) loop_.run_one();
  return done();
}

}  // namespace tidewright::client

#include "client/connection.hpp"

#include <random>

#include "platform/real/openssl.hpp"

namespace tidewright::client {
namespace {

std::uint64_t draw() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

class NoRegistry final : public platform::Registry {
 public:
  explicit NoRegistry(platform::EventLoop& loop) : loop_(loop) {}
  void get(const std::string& /*prefix*/, std::function<void(Result<std::vector<Entry>>)> done) override {
    refuse(std::move(done));
  }
  void commit(Transaction /*transaction*/, std::function<void(Result<Revision>)> done) override {
    refuse(std::move(done));
  }

 private:
  void refuse(auto done) {
    loop_.post([done] { done(unavailable("a reader has no key to etcd")); });
  }

  platform::EventLoop& loop_;
};

class RealConnection final : public Connection {
 public:
  RealConnection(std::filesystem::path file, platform::ClusterFile contents)
      : Connection(std::move(file), std::move(contents)),
        clock_(platform::make_clock(loop_)),
        network_(platform::make_client_network(loop_, cluster(),
                                               [this](const auto& theirs, const auto& ours) {
                                                 versions_at_odds_ = {theirs, ours};
                                               })),
        overlay_(*clock_, *network_, "", draw()) {}

  platform::Clock& clock() override { return *clock_; }
  platform::Overlay& network() override { return overlay_; }

  // Most calls are answered by the nodes alone, and so never pay for a handshake with etcd.
  platform::Registry& registry() override {
    if (!registry_ && cluster().credentials.read_only) registry_ = std::make_unique<NoRegistry>(loop_);
    if (!registry_) registry_ = platform::make_registry(loop_, cluster());
    return *registry_;
  }

  std::uint64_t random() override { return draw(); }

  bool run_until(const std::function<bool()>& done, platform::Duration limit) override {
    bool late = false;
    const auto alarm = clock_->alarm([&] { late = true; });
    alarm->set(limit);
    while (!done() && !late) loop_.run_one();
    return done();
  }

 private:
  platform::EventLoop loop_;
  std::unique_ptr<platform::Clock> clock_;
  std::unique_ptr<platform::Network> network_;
  platform::Overlay overlay_;
  std::unique_ptr<platform::Registry> registry_;
};

}  // namespace

Result<std::unique_ptr<Connection>> Connection::open(const std::filesystem::path& cluster_file) {
  platform::start_openssl_lightly();
  auto cluster = platform::ClusterFile::load(cluster_file);
  TW_TRY(cluster);
  return open(cluster_file, std::move(*cluster));
}

std::unique_ptr<Connection> Connection::open(const std::filesystem::path& cluster_file,
                                             platform::ClusterFile contents) {
  return std::make_unique<RealConnection>(cluster_file, std::move(contents));
}

}  // namespace tidewright::client

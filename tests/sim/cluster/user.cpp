#include "sim/cluster/user.hpp"

#include "sim/cluster/fiber.hpp"

namespace tidewright::sim {
namespace {

class Connection final : public client::Connection {
 public:
  Connection(Process& process, Fiber& fiber, std::vector<std::string> contacts)
      : client::Connection("simulated.toml", {.contacts = std::move(contacts)}),
        process_(process),
        fiber_(fiber) {}

  platform::Clock& clock() override { return process_.clock; }
  platform::Overlay& network() override { return process_.overlay(); }
  platform::Registry& registry() override { return process_.registry; }
  std::uint64_t random() override { return process_.random(); }

  bool run_until(const std::function<bool()>& done, Duration limit) override {
    if (done()) return true;
    bool late = false;
    const auto alarm = clock().alarm([&] { late = true; });
    alarm->set(limit);
    wake_when_ = [&] { return late || done(); };
    fiber_.suspend();
    return done();
  }
  bool should_wake() const { return wake_when_(); }

 private:
  Process& process_;
  Fiber& fiber_;
  std::function<bool()> wake_when_ = [] { return true; };
};

}  // namespace

class User::Session {
 public:
  Session(User& user, Process& process)
      : fiber_([this, &user, &process] {
          auto connection = std::make_unique<Connection>(process, fiber_, user.cluster_.contacts());
          connection_ = connection.get();
          client::Client client(std::move(connection));
          user.script_(client);
          user.finished_ = true;
        }) {
    process.loop.when_idle([this, &user, &process] {
      if (!connection_ || connection_->should_wake()) fiber_.resume();
      // The client is gone, and must not be called back.
      if (user.finished_) process.loop.pause();
    });
    process.loop.after({}, [] {});
  }

 private:
  Connection* connection_ = nullptr;
  Fiber fiber_;
};

void forget_lost_disks(client::Client& client, std::size_t nodes) {
  for (;; sleep(client, 200ms)) {
    const Result<control::ClusterStatus> status = client.cluster_status();
    if (!status || status->view.coordinator == no_node) continue;
    if (status->knows_jobs) return;
    if (std::cmp_equal(std::ranges::count(status->nodes, true, &control::NodeStatus::ready), nodes))
      std::ignore = client.forget_disks(status->awaited, false);
  }
}

User::User(World& world, const Cluster& cluster, std::string name, Script script)
    : cluster_(cluster), machine_(world.add_machine(std::move(name))), script_(std::move(script)) {}

void User::start() {
  if (finished_ || machine_.running()) return;
  Process& process = machine_.start_client();
  process.host<Session>(*this, process);
}

}  // namespace tidewright::sim

// Machines, and processes on them, with a virtual form of everything in src/platform. Nothing here
// reads a real clock or starts a thread, so the same seed and the same calls give the same run.
//
//   sim::World world(seed);
//   sim::Process& process = world.add_machine("a:1").start();
//   auto& protocol = process.host<Protocol>(process.platform());
//   world.run_until([&] { return protocol.ready(); }, 10s);
//
// Faults are dealt between runs or from World::after, never from a callback of the victim.
#pragma once

#include "platform/platform.hpp"
#include "platform/real/objects/objects.hpp"
#include "sim/world/clock.hpp"
#include "sim/world/disk.hpp"
#include "sim/world/network.hpp"
#include "sim/world/registry.hpp"

namespace tidewright::sim {

class Machine;
class World;

// The object lasts as long as the world, even once the process is dead.
class Process : private platform::Background {
 public:
  Process(World& world, Machine& machine, unsigned threads, bool listens);

  platform::Platform platform();
  // From the first call on, it has all the channels of `network`.
  platform::Overlay& overlay();
  // Makes an object that is destroyed when the process dies, in the reverse order of making.
  template <class T, class... Arguments>
  T& host(Arguments&&... arguments) {
    const auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    hosted_.push_back(object);
    return *object;
  }
  bool alive() const { return !loop.stopped(); }
  void kill();  // no callback follows

  EventLoop loop;
  Clock clock;
  Network network;
  Disk disk;
  Registry registry;
  const std::uint64_t random_seed;
  std::mt19937_64 random;
  spdlog::logger log;

 private:
  void run(std::function<void()> work, std::function<void()> done) override;

  World& world_;
  Machine& machine_;
  const bool listens_;
  std::optional<platform::Overlay> overlay_;
  std::vector<std::shared_ptr<void>> hosted_;
};

// An address with a drive, where one process runs at a time.
class Machine {
 public:
  Machine(World& world, std::string address, std::shared_ptr<Cores> cores);

  // Each turns the power on. The last process must be dead.
  Process& start(unsigned threads = 1) { return launch(threads, true); }
  Process& start_client() { return launch(1, false); }
  Process* running() const;
  Process& latest() const { return *processes_.back(); }  // dead or alive
  void kill();
  void lose_power();

  const std::string address;
  const std::size_t number;  // by which the fabric and the registry know it
  const std::shared_ptr<Cores> cores;
  Drive drive;
  std::shared_ptr<platform::Objects> objects;  // if set, in place of the world's

 private:
  Process& launch(unsigned threads, bool listens);

  World& world_;
  std::vector<std::unique_ptr<Process>> processes_;
};

class World {
 public:
  explicit World(std::uint64_t seed, Conditions initial = {});
  ~World() { end(); }
  void end();  // kills every process

  // With cores enough of its own, unless it is given some to share.
  Machine& add_machine(std::string address, std::shared_ptr<Cores> cores = nullptr);

  Duration now() const { return scheduler.now(); }
  void after(Duration delay, Scheduler::Action action) { scheduler.after(delay, std::move(action)); }
  void run_for(Duration duration);
  // False if `limit` passed first. The condition is tried after every event.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  // Prints the logs of processes started from now on, with true time, on standard error.
  void show_logs();
  void remark(std::string_view text);  // among them

  Conditions conditions;
  Dice dice;
  Scheduler scheduler;
  Fabric fabric;
  RegistryService registry;
  // Real files, unless a test puts a store of its own here before it starts a process.
  std::shared_ptr<platform::Objects> objects = platform::make_objects();
  Duration background_wait{};  // background work may set it, to be done that much later

 private:
  friend class Process;
  std::vector<spdlog::sink_ptr> log_sinks_;
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace tidewright::sim

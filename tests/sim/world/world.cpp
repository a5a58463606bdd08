#include "sim/world/world.hpp"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace tidewright::sim {
namespace {

void print(const World& world, std::string_view who, std::string_view text) {
  fmt::print(stderr, "{:11.6f} {:<10} {}\n", platform::seconds(world.now()), who, text);
}

class PrintingSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit PrintingSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    print(world_, {message.logger_name.data(), message.logger_name.size()},
          {message.payload.data(), message.payload.size()});
  }
  void flush_() override {}

  const World& world_;
};

Clock drifting_clock(World& world, EventLoop& loop) {
  const Duration origin = world.dice.between(Duration{1s}, Duration{1000h});
  const double rate = 1 + (2 * world.dice.fraction() - 1) * world.conditions.clock_drift_max;
  return {world.scheduler, loop, origin, rate};
}

}  // namespace

Process::Process(World& world, Machine& machine, unsigned threads, bool listens)
    : loop(world.scheduler, machine.cores, threads),
      clock(drifting_clock(world, loop)),
      network(world.fabric, loop, machine.number, listens),
      disk(world.scheduler, loop, machine.drive, world.conditions.disk, world.dice.fork()),
      registry(world.scheduler, loop, world.registry, machine.number, world.conditions.registry,
               world.dice.fork()),
      random_seed(world.dice.bits()),
      random(random_seed),
      log(machine.address, world.log_sinks_.begin(), world.log_sinks_.end()),
      world_(world),
      machine_(machine),
      listens_(listens) {
  log.set_level(log.sinks().empty() ? spdlog::level::off : spdlog::level::trace);
}

platform::Platform Process::platform() {
  return {clock,  overlay(), disk, registry, *this, machine_.objects ? *machine_.objects : *world_.objects,
          random, log};
}

platform::Overlay& Process::overlay() {
  if (!overlay_) overlay_.emplace(clock, network, listens_ ? machine_.address : "", random());
  return *overlay_;
}

void Process::kill() {
  if (!alive()) return;
  loop.stop();
  disk.stop();
  network.stop();
  while (!hosted_.empty()) hosted_.pop_back();
}

void Process::run(std::function<void()> work, std::function<void()> done) {
  loop.after(world_.conditions.background_latency,
             [this, work = std::move(work), done = std::move(done)]() mutable {
               std::exchange(work, nullptr)();
               const Duration wait = std::exchange(world_.background_wait, {});
               wait > Duration{} ? loop.after(wait, done) : done();
             });
}

Machine::Machine(World& world, std::string its_address, std::shared_ptr<Cores> its_cores)
    : address(std::move(its_address)),
      number(world.fabric.machine_at(address)),
      cores(std::move(its_cores)),
      drive(world.dice.fork()),
      world_(world) {}

Process& Machine::launch(unsigned threads, bool listens) {
  TW_CHECK(!running());
  world_.fabric.set_power(number, true);
  return *processes_.emplace_back(std::make_unique<Process>(world_, *this, threads, listens));
}

Process* Machine::running() const {
  return !processes_.empty() && processes_.back()->alive() ? processes_.back().get() : nullptr;
}

void Machine::kill() {
  if (Process* process = running()) process->kill();
}

void Machine::lose_power() {
  world_.fabric.set_power(number, false);
  kill();
  drive.lose_power();
}

World::World(std::uint64_t seed, Conditions initial)
    : conditions(initial), dice(seed), fabric(scheduler, conditions.network, dice.fork()) {}

void World::end() {
  for (const auto& machine : machines_) machine->kill();
}

Machine& World::add_machine(std::string address, std::shared_ptr<Cores> cores) {
  if (!cores) cores = std::make_shared<Cores>(1024);
  return *machines_.emplace_back(std::make_unique<Machine>(*this, std::move(address), std::move(cores)));
}

void World::run_for(Duration duration) {
  const Duration end = now() + duration;
  while (scheduler.step(end)) {
  }
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Duration end = now() + limit;
  while (!condition()) {
    if (!scheduler.step(end)) return condition();
  }
  return true;
}

void World::show_logs() { log_sinks_.push_back(std::make_shared<PrintingSink>(*this)); }

void World::remark(std::string_view text) {
  if (!log_sinks_.empty()) print(*this, "", text);
}

}  // namespace tidewright::sim

// Measures the control of a very large cluster alone: its start, the coordinator's load beside many stored
// jobs, its loss, and a new etcd. Nodes run their real control and store, but trace nothing: see
// phantoms.hpp.
//
// The time that each callback takes on this machine is charged to its node, so runs do not repeat exactly.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "control/control.hpp"
#include "control/requests.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/cluster/onlooker.hpp"
#include "sim/control/phantoms.hpp"
#include "sim/control/puppet.hpp"
#include "unit/store/sample.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using platform::seconds;

constexpr std::uint32_t members = 40, running_legs = 720;
constexpr Duration patience = 5min;

struct Options {
  std::uint32_t nodes = 4096, zones = 64, shards_per_node = 46, stored = 20;
  bool has_puppets = false, is_uncharged = false, shows_logs = false;
};

Duration host_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

class Run final : private platform::Network::Receiver {
 public:
  explicit Run(const Options& options)
      : options_(options), world_(1), onlooker_(world_), nodes_(options.nodes) {
    if (options.shows_logs) world_.show_logs();
    world_.conditions.network.frame_cpu = 54us;
    world_.conditions.network.byte_cpu_ns = 0.1;
    begin_in(world_.registry);
    onlooker_.on_lead = [this] { ++leads_; };
    client_ = &world_.add_machine("client:1").start_client();
    client_->network.listen(platform::Channel::control, *this);
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].machine = &world_.add_machine(fmt::format("h{}:1", index));
      world_.after(world_.dice.between(0s, 500ms), [this, index] { start(index, {}); });
    }
  }
  ~Run() { world_.end(); }

  Result<> measure() {
    TW_TRY(phase("start", [&] { return present() == nodes_.size(); }));
    TW_TRY(phase("idle", for_a_while(6s)));
    if (options_.has_puppets) return present() == nodes_.size() ? Result<>() : failure("nodes were lost");
    for (JobId id = 1; id <= options_.stored; ++id) {
      TW_TRY(submit(id, 1, 100ms));
      const auto is_done = [&] { return state_of(id) == JobState::done; };
      TW_TRY(id == 1 || id == options_.stored ? phase("a job of one leg", is_done) : await(is_done));
    }
    TW_TRY(phase("idle, with stored jobs", for_a_while(6s)));
    TW_TRY(submit(running_, running_legs, 1s));
    TW_TRY(phase("first legs", for_a_while(8s)));
    TW_TRY(phase("running", for_a_while(8s)));
    TW_TRY(lose_coordinator());
    return lose_etcd();
  }

 private:
  struct Node {
    Machine* machine = nullptr;
    PhantomTracer* tracer = nullptr;
    Duration busy{}, longest{};  // on this machine, since the phase began
  };

  void start(std::size_t index, control::Reign lapsed) {
    Node& node = nodes_[index];
    Process& process = node.machine->start();
    const membership::Member self{.address = node.machine->address,
                                  .host = fmt::format("h{}", index),
                                  .zone = fmt::format("z{}", index * options_.zones / nodes_.size())};
    if (options_.has_puppets && index + 1 < nodes_.size()) {
      process.host<Puppet>(process.platform(), self);
      return;
    }
    process.loop.call_through([this, &node, &process](const EventLoop::Action& callback) {
      const Duration before = host_cpu();
      callback();
      const Duration took = host_cpu() - before;
      // The callback that ends a charge must not bring another.
      if (!options_.is_uncharged && took > 100us) process.loop.spend(took);
      node.busy += took;
      node.longest = std::max(node.longest, took);
    });
    store::Store& store = process.host<store::Store>(process.platform(), store::ClusterId{1});
    node.tracer = &process.host<PhantomTracer>(process.clock, store, self.address, phantoms_);
    const auto start_anew = [this, index](control::Reign reign) {
      world_.after(0s, [this, index, reign] {
        nodes_[index].machine->kill();
        start(index, reign);
      });
    };
    process.host<control::Control>(process.platform(), self, store, *node.tracer,
                                   control::Control::EtcdFault(), std::vector<job::Crash>(),
                                   control::Renewal{start_anew, lapsed});
  }

  std::uint32_t shards() const { return options_.shards_per_node * options_.nodes / members * members; }
  std::size_t present() const {
    return std::ranges::count(onlooker_.view().members, membership::Standing::present,
                              &membership::Member::standing);
  }
  Node* coordinator() {
    const auto found =
        std::ranges::find(nodes_, onlooker_.lead(), [](const Node& node) { return node.machine->address; });
    return found == nodes_.end() ? nullptr : &*found;
  }

  std::function<bool()> for_a_while(Duration time) {
    return [this, end = world_.now() + time] { return world_.now() >= end; };
  }

  Result<> await(const std::function<bool()>& condition) {
    for (const Duration end = world_.now() + patience; !condition(); world_.run_for(100ms))
      if (world_.now() > end) return failure("it took over five simulated minutes");
    return {};
  }

  Result<> phase(std::string_view name, const std::function<bool()>& has_ended) {
    for (Node& node : nodes_) node.busy = node.longest = {};
    const Duration began = world_.now();
    const std::size_t leads = leads_;
    TW_TRY(await(has_ended));
    const Duration took = std::max<Duration>(world_.now() - began, 1ms);
    const Node& lead = *coordinator();
    fmt::print("{:<42} {:6.1f} s; coordinator: {:.2f} cores, longest callback {:4.0f} ms; {} elections\n",
               name, seconds(took), seconds(lead.busy) / seconds(took), 1e3 * seconds(lead.longest),
               leads_ - leads);
    std::fflush(stdout);
    return {};
  }

  std::optional<control::Answer> ask(control::Question question) {
    reply_.reset();
    client_->network.send(client_->network.peer(onlooker_.lead()), platform::Channel::control,
                          control::frame_of({++asked_, std::move(question)}));
    if (!world_.run_until([&] { return reply_.has_value(); }, 1s) || !reply_->confirmed) return std::nullopt;
    return std::move(reply_->answer);
  }

  std::optional<JobState> state_of(JobId id) {
    const std::optional<control::Answer> answer = ask(control::ask::Status{id});
    const auto* status = answer ? std::get_if<control::JobStatus>(&*answer) : nullptr;
    return status ? std::optional(status->state) : std::nullopt;
  }

  bool are_all_stored_done() {
    for (JobId id = 1; id <= options_.stored; ++id)
      if (state_of(id) != JobState::done) return false;
    return true;
  }

  Result<> submit(JobId id, std::uint32_t legs, Duration leg_time) {
    constexpr std::uint32_t shard_size = 10'000;
    phantoms_.leg_time = leg_time;
    job::Job job = store::sample::make_job(std::uint64_t{shard_size} * shards() / members, shard_size, legs);
    job.engine = TIDEWRIGHT_VERSION;
    job.field.members = members;
    job.field.times = {0, 1e6};
    job.plan.teams = members;
    job.overcommit = true;
    return await([&] {
      const std::optional<control::Answer> answer = ask(control::ask::Submit{id, job});
      return answer && std::holds_alternative<control::Accepted>(*answer);
    });
  }

  // The running job is whole again once the lost node's shards have homes.
  Result<> lose_coordinator() {
    Node& lost = *coordinator();
    const std::size_t orphans = lost.tracer->homes(), leads = leads_;
    std::set<std::uint32_t> ordered;
    std::size_t repairs = 0;
    phantoms_.on_order = [&](const ledger::TraceOrder& order) {
      order.job == running_ ? void(ordered.insert(order.shard)) : void(++repairs);
    };
    lost.machine->lose_power();
    const Duration began = world_.now();
    TW_TRY(phase("coordinator lost: to its successor", [&] { return leads_ > leads; }));
    TW_TRY(phase("  then until its shards have homes", [&] { return ordered.size() >= orphans; }));
    fmt::print("  the running job lost {:.1f} s\n", seconds(world_.now() - began));
    TW_TRY(phase("  then until stored jobs are done", [&] { return are_all_stored_done(); }));
    TW_TRY(phase("  afterwards", for_a_while(5s)));
    fmt::print(
        "  {} shards of the running job got a home, for {} lost; {} of stored jobs were traced again\n",
        ordered.size(), orphans, repairs);
    phantoms_.on_order = [](const auto&) {};
    start(&lost - nodes_.data(), {});
    return phase("  it comes back", [&] { return present() == nodes_.size(); });
  }

  Result<> lose_etcd() {
    std::vector<const Process*> before;
    for (const Node& node : nodes_) before.push_back(&node.machine->latest());
    world_.registry.go_back_to({});
    TW_TRY(phase("new etcd: until all nodes have joined", [&] {
      return std::ranges::all_of(nodes_, [&](const Node& node) {
        return &node.machine->latest() != before[&node - nodes_.data()] && node.tracer->view() != nullptr;
      });
    }));
    return phase("  then until all jobs are as they were",
                 [&] { return state_of(running_) == JobState::running && are_all_stored_done(); });
  }

  void on_frame(platform::Peer, ByteView frame) override {
    if (auto got = control::reply_in(frame); got && got->number == asked_) reply_ = std::move(got);
  }
  void on_broken(platform::Peer) override {}

  const Options& options_;
  const JobId running_ = options_.stored + 1;
  PhantomTracer::Shared phantoms_;
  World world_;
  Onlooker onlooker_;
  std::vector<Node> nodes_;
  Process* client_;
  std::optional<control::Reply> reply_;
  std::uint64_t asked_ = 0;
  std::size_t leads_ = 0;
};

int run(int argc, char** argv) {
  CLI::App app("Measures the coordinator of a very large cluster, in the simulator.");
  Options options;
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.nodes)->check(CLI::Range(members, 16384U));
  app.add_option("--zones", options.zones)->check(CLI::Range(3, 16384));
  app.add_option("--shards-per-node", options.shards_per_node, "Of each job")->check(CLI::PositiveNumber);
  app.add_option("--stored", options.stored, "Jobs that are done before the one that runs");
  app.add_flag("--puppets", options.has_puppets, "Measure only the start, with one real node");
  app.add_flag("--uncharged", options.is_uncharged, "Callbacks take no simulated time, so runs repeat");
  app.add_flag("--log", options.shows_logs, "Print every node's log");
  CLI11_PARSE(app, argc, argv);
  const Result<> ran = Run(options).measure();
  if (!ran) fmt::print(stderr, "tidewright-sim-control: {}\n", ran.error().message);
  return ran ? 0 : 1;
}

}  // namespace
}  // namespace tidewright::sim

int main(int argc, char** argv) { return tidewright::sim::run(argc, argv); }

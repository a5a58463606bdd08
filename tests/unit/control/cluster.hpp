// Real control and real stores on simulated machines, with a tracer that only pretends to trace.
#pragma once

#include <gtest/gtest.h>

#include "control/control.hpp"
#include "control/requests.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/world/world.hpp"
#include "unit/store/sample.hpp"

namespace tidewright::control {

using namespace std::chrono_literals;
using platform::Duration;

// A home seals one leg every `leg_time`.
class PretendTracer final : public Tracer {
 public:
  static constexpr Duration leg_time = 300ms;

  PretendTracer(platform::Clock& clock, store::Store& store) : clock_(clock), store_(store) {}

  void set_view(std::shared_ptr<const membership::View> next, NodeId id) override {
    EXPECT_TRUE(view == nullptr || (next->version > view->version && id == self));
    view = std::move(next);
    self = id;
    ++views;
  }
  void start(JobId id, job::SharedJob job) override { EXPECT_TRUE(jobs_.try_emplace(id, job).second); }
  void stop(JobId id) override { EXPECT_EQ(jobs_.erase(id), 1U); }
  void trace(ledger::TraceOrder order) override {
    auto [home, is_new] = jobs_.at(order.job).homes.try_emplace(order.shard);
    if (!is_new) return;
    orders.push_back(order);
    home->second = clock_.alarm([this, order, leg = order.first_leg]() mutable { seal(order, leg++); });
    home->second->set(leg_time);
  }
  void abandon(JobId id, std::uint32_t shard) override { jobs_.at(id).homes.erase(shard); }
  void hear(JobId, const job::Pulse&) override {}
  void on_news(std::function<void()>) override {}
  job::TimeSpent time_spent() const override { return {}; }
  Duration longest_nap() const override { return nap; }
  Duration time_worked() const override { return worked; }
  std::vector<job::Activity> activities() const override {
    std::vector<job::Activity> all;
    for (const auto& [id, work] : jobs_) {
      all.emplace_back().job = id;
      all.back().counts.steps = work.steps;
      all.back().trouble = troubles.contains(id) ? troubles.at(id) : trouble;
      for (const auto& home : work.homes) all.back().shards.push_back(home.first);
    }
    return all;
  }

  std::shared_ptr<const membership::View> view;
  NodeId self = no_node;
  int views = 0;
  Duration nap{}, worked{};
  std::vector<ledger::TraceOrder> orders;
  std::optional<Error> trouble;
  std::uint64_t skew = 0;           // gives other results, as if the wind had changed
  std::uint64_t sum_skew = 0;       // gives other sums alone
  std::map<JobId, Error> troubles;  // of single jobs

 private:
  struct Work {
    explicit Work(job::SharedJob started) : job(std::move(started)) {}
    job::SharedJob job;
    std::uint64_t steps = 0;
    std::map<std::uint32_t, std::unique_ptr<platform::Alarm>> homes;
  };

  void seal(const ledger::TraceOrder& order, std::uint32_t leg) {
    Work& work = jobs_.at(order.job);
    const job::Job& job = *work.job;
    const store::ChunkKey key{order.job, order.shard, leg};
    const std::uint64_t size = job.trajectories_of(key.shard).size();
    store::Checkpoint checkpoint = store::sample::checkpoint(job, key);
    checkpoint.tally.digest = {key.shard + 1U + skew + (size == 0 ? sum_skew : 0), leg};
    checkpoint.tally.finished = leg + 1 == job.legs() ? size : 0;
    work.steps += size * job.plan.leg_steps;
    store_.keep(key, store::sample::without_records(job, key, checkpoint), [this, key, end = order.end_leg] {
      auto& homes = jobs_.at(key.job).homes;
      if (key.leg + 1 == end) homes.erase(key.shard);
      if (homes.contains(key.shard)) homes.at(key.shard)->set(leg_time);
    });
  }

  platform::Clock& clock_;
  store::Store& store_;
  std::map<JobId, Work> jobs_;
};

class Cluster final : private platform::Network::Receiver {
 public:
  struct Node {
    sim::Machine* machine = nullptr;
    store::Store* store = nullptr;
    PretendTracer* tracer = nullptr;
    store::ClusterId cluster_id = 1;
    EtcdRoom etcd_room;

    sim::Process& process() const { return *machine->running(); }
  };

  explicit Cluster(std::size_t size, std::uint64_t seed = 1, std::size_t nodes_per_host = ~std::size_t{0})
      : world(seed), nodes(size), nodes_per_host_(nodes_per_host) {
    if (std::getenv("TIDEWRIGHT_SHOW_LOGS") != nullptr) world.show_logs();
    sim::begin_in(world.registry);
    client_ = &world.add_machine("client:1").start_client();
    client_->network.listen(platform::Channel::control, *this);
    for (std::size_t node = 0; node < size; ++node) {
      nodes[node].machine = &world.add_machine("host:" + std::to_string(node + 1));
    }
    for (std::size_t node = size; node-- > 0;) start(node);
    EXPECT_TRUE(await([&] { return is_whole(); }, 10s));
  }

  void add_node() {
    nodes.push_back({&world.add_machine("host:" + std::to_string(nodes.size() + 1))});
    start(nodes.size() - 1);
  }

  void start(std::size_t index, Reign lapsed = {}) {
    Node& node = nodes[index];
    sim::Process& process = node.machine->start();
    node.store = &process.host<store::Store>(process.platform(), node.cluster_id);
    node.tracer = &process.host<PretendTracer>(process.clock, *node.store);
    const std::string host = "host" + std::to_string(index / nodes_per_host_);
    const auto start_anew = [this, index](Reign reign) {
      world.after(0s, [this, index, reign] {
        if (nodes[index].machine->running() == nullptr) return;
        nodes[index].machine->kill();
        start(index, reign);
      });
    };
    process.host<Control>(process.platform(), membership::Member{node.machine->address, host}, *node.store,
                          *node.tracer, Control::EtcdFault(), std::vector<job::Crash>(),
                          Renewal{start_anew, lapsed}, [this, index] { return nodes[index].etcd_room; });
  }

  bool await(const std::function<bool()>& condition, Duration limit) {
    for (const Duration end = world.now() + limit; !condition(); world.run_for(10ms)) {
      if (world.now() >= end) return false;
    }
    return true;
  }

  // The newest view that a running node has.
  const membership::View& view() const {
    static const membership::View none;
    const membership::View* newest = &none;
    for (const Node& node : nodes) {
      if (node.machine->running() && node.tracer->view && node.tracer->view->version > newest->version) {
        newest = node.tracer->view.get();
      }
    }
    return *newest;
  }
  std::size_t present() const {
    return std::ranges::count(view().members, membership::Standing::present, &membership::Member::standing);
  }
  bool is_whole() const {
    return present() == nodes.size() &&
           std::ranges::all_of(nodes, [](auto& node) { return node.tracer->views > 0; });
  }
  // The nth node that is not the coordinator.
  NodeId other(std::size_t nth) const {
    return static_cast<NodeId>(nth + (nth >= view().coordinator ? 1 : 0));
  }

  void send(NodeId node, const Question& question) {
    reply.reset();
    client_->network.send(client_->network.peer(nodes[node].machine->address), platform::Channel::control,
                          frame_of({++number_, question}));
  }
  std::optional<Reply> ask(NodeId node, const Question& question) {
    send(node, question);
    world.run_until([&] { return reply.has_value(); }, 2s);
    return reply;
  }
  // From the coordinator, however long that takes.
  Answer ask(const Question& question) {
    for (int attempt = 0; attempt < 100; ++attempt, world.run_for(100ms)) {
      if (view().coordinator == no_node || !ask(view().coordinator, question) || !reply->confirmed) continue;
      const auto* error = std::get_if<Error>(&reply->answer);
      if (error == nullptr || error->kind != Error::Kind::unavailable) return reply->answer;
    }
    return Error{Error::Kind::unavailable, "no answer"};
  }

  static job::Job make_job(std::uint32_t shards, std::uint32_t legs) {
    job::Job job = store::sample::make_job(4 * shards, 4, legs);
    job.engine = TIDEWRIGHT_VERSION;
    job.field.times = {0, 1e6};
    return job;
  }
  void submit(JobId id, std::uint32_t shards, std::uint32_t legs) {
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask(ask::Submit{id, make_job(shards, legs)})));
  }
  JobStatus status(JobId id) { return std::get<JobStatus>(ask(ask::Status{id})); }
  bool await(JobId id, JobState state, Duration limit) {
    return await([&] { return status(id).state == state; }, limit);
  }

  // The fewest running nodes that hold any one leg.
  int least_copies(JobId id, std::uint32_t shards, std::uint32_t legs) const {
    std::vector<int> copies(shards * legs);
    for (const Node& node : nodes) {
      if (node.machine->running() == nullptr) continue;
      for (const store::Holding& held : node.store->holdings()) {
        for (auto leg = held.first_leg; held.job == id && leg < held.end_leg; ++leg)
          ++copies[held.shard * legs + leg];
      }
    }
    return std::ranges::min(copies);
  }

  void cut_one_way(NodeId from, NodeId to) {
    world.fabric.cut(nodes[from].machine->number, nodes[to].machine->number);
  }
  void cut(NodeId one, NodeId other) {
    cut_one_way(one, other);
    cut_one_way(other, one);
  }

  sim::World world;
  std::vector<Node> nodes;
  std::optional<Reply> reply;  // to the last question

 private:
  void on_frame(platform::Peer, ByteView frame) override {
    if (auto got = reply_in(frame); got && got->number == number_) reply = std::move(got);
  }
  void on_broken(platform::Peer) override {}

  std::size_t nodes_per_host_;
  sim::Process* client_;
  std::uint64_t number_ = 0;
};

}  // namespace tidewright::control

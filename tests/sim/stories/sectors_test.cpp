// Small jobs take a few nodes each, and get more when those are not enough.
#include "sim/stories/operator.hpp"
#include "sim/stories/pulses.hpp"
#include "traversal/work.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t cluster_nodes = 34;

// Each is planned for three nodes, on which it takes `seconds`.
Scenario small_jobs(std::size_t count, double seconds) {
  Scenario scenario = in_zones(cluster_nodes, 3);
  scenario.errands[0].job.submission.job.plan.pool_nodes = 6;
  scenario.errands[0].submitted_at = 1500ms;
  scenario.costs = {.step_ns = 3e9 * seconds / scenario.steps(), .task_max = 1s, .overrun_max = 10s};
  scenario.errands.resize(count, scenario.errands[0]);
  for (std::size_t nth = 0; nth < count; ++nth)
    scenario.errands[nth].job.submission.job.name = fmt::format("job{}", nth);
  return scenario;
}

struct Record {
  std::map<JobId, std::set<NodeId>> steppers, told;
  std::size_t orders = 0;

  std::set<NodeId>& first() { return steppers.begin()->second; }
  void watch(const Stage& stage) {
    stage.cluster.on_work = [this](const traversal::Work& work) {
      if (!work.visits.empty()) steppers[work.kit->id].insert(work.self);
    };
    drop_frames(stage, [this](std::size_t, std::size_t, platform::Channel channel, ByteView frame) {
      const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
      const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
      if (pulse == nullptr) return false;
      for (const control::Traced& traced : pulse->beat.traced)
        if (pulse->relayed) told[traced.status.id].insert(pulse->directives.at(0).node);
      for (const control::Directive& directive : pulse->directives)
        if (!pulse->relayed) orders += directive.orders.trace.size();
      return false;
    });
  }
};

TEST(Sectors, TenSmallJobsRunAtOnceOnDifferentNodesAndNoOtherNodeHearsOfThem) {
  Record record;
  EXPECT_SOUND(tell(small_jobs(10, 5), [&](const Stage& stage) {
    record.watch(stage);
    stage.world.after(3500ms, [&] { EXPECT_EQ(record.steppers.size(), 10); });
  }));
  std::set<NodeId> all;
  for (const auto& [job, nodes] : record.steppers) {
    EXPECT_LE(nodes.size(), 4);
    EXPECT_LE(record.told[job].size(), 4);
    for (const NodeId node : nodes) EXPECT_TRUE(all.insert(node).second) << node;
  }
  EXPECT_GE(all.size(), 25);
}

TEST(Sectors, AJobThatProvesDearGetsAllNodes) {
  Record record;
  EXPECT_SOUND(tell(small_jobs(1, 100), [&](const Stage& stage) {
    record.watch(stage);
    stage.world.after(3s, [&] { EXPECT_LE(record.first().size(), 4); });
    stage.world.after(40s, [stage] { EXPECT_FALSE(stage.onlooker.any_job_open()); });
  }));
  EXPECT_GE(record.first().size(), cluster_nodes * 3 / 4);
}

TEST(Sectors, DearJobsThatFillTheClusterKeepApart) {
  Record record;
  EXPECT_SOUND(tell(small_jobs(10, 20), [&](const Stage& stage) { record.watch(stage); }));
  std::size_t places = 0;
  for (const auto& [job, nodes] : record.steppers) places += nodes.size();
  EXPECT_LE(places, 2 * cluster_nodes);
}

TEST(Sectors, AJobGoesOnElsewhereWhenItsNodesAreLostOrDrained) {
  for (const bool drains : {false, true}) {
    Record record;
    operate(
        small_jobs(1, 5),
        [&](Operator& it) {
          record.watch(it.stage);
          sleep(it.client, 1s);
          ASSERT_EQ(record.steppers.size(), 1);
          Indices own;
          for (const NodeId node : record.first())
            own.push_back(it.stage.cluster.index_of(it.stage.onlooker.view().members[node].address).value());
          ASSERT_LE(own.size(), 4);
          ASSERT_TRUE(!drains || it.set(own, membership::Service::draining));
          for (const std::size_t node : drains ? Indices() : own) it.stage.cluster.machine(node).lose_power();
          EXPECT_TRUE(it.await_done(20s));
          EXPECT_GT(record.first().size(), own.size());
          EXPECT_LT(record.first().size(), cluster_nodes / 2);
          it.stage.cluster.on_work = [](const auto&) {};
          for (const std::size_t node : drains ? Indices() : own) it.stage.cluster.start(node);
        },
        30s);
  }
}

// A machine that has no wind files.
class NoMount final : public platform::Objects {
 public:
  Result<std::optional<platform::Object>> stat(const std::string&) override { return lack(); }
  Result<platform::Globbed> glob(const std::string&) override { return lack(); }
  Result<> read(const platform::Object&, std::uint64_t, std::span<std::byte>) override { return lack(); }

 private:
  static tl::unexpected<Error> lack() { return unavailable("it is not mounted"); }
};

Scenario job_on_files() {
  static const supply::WindFiles files(1, {1, 3, 10, 18});
  Scenario scenario = small_jobs(1, 1);
  scenario.errands[0].job = sample_job(fmt::format(R"(
      field = {{files = ['{}'], wind = ['u', 'v', 'w'], fastest = 1e6}}
      time = {{start = 1970-01-01T00:00:00Z, runtime = 4, step = 0.25}}
      particles.count = 100
      physics.name = "rk4"
      tuning = {{brick = [4, 4, 4], shard_size = 10, leg_steps = 4, pool_nodes = 6}})",
                                                   files.path(0).string()));
  return scenario;
}

TEST(Sectors, NoNodeOutsideIsAskedForWindUnlessDisksCacheIt) {
  for (const std::uint64_t cache_bytes : {0UL, GiB}) {
    Scenario scenario = job_on_files();
    for (auto& node : scenario.nodes) node.settings.cache_disk_bytes = cache_bytes;
    std::set<std::size_t> asked;
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      drop_frames(stage, [&](std::size_t, std::size_t to, platform::Channel channel, ByteView) {
        if (channel == platform::Channel::wind) asked.insert(to);
        return false;
      });
    }));
    EXPECT_EQ(asked.size() <= 4, cache_bytes == 0) << asked.size();
  }
}

TEST(Sectors, AJobFindsTheOnlyNodeThatHasItsWind) {
  for (const std::size_t fit : {5, 17, 30}) {
    Scenario scenario = job_on_files();
    scenario.extra_time = 60s;
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      for (std::size_t node = 0; node < cluster_nodes; ++node)
        if (node != fit) stage.cluster.machine(node).objects = std::make_shared<NoMount>();
    })) << fit;
  }
}

TEST(Sectors, ANewCoordinatorLeavesJobsWhereTheyAre) {
  Record record;
  std::size_t orders_before = 0;
  EXPECT_SOUND(tell(small_jobs(4, 7), [&](const Stage& stage) {
    record.watch(stage);
    stage.world.after(3s, [&, stage] {
      orders_before = record.orders;
      stage.cluster.machine(stage.cluster.index_of(stage.onlooker.lead()).value()).kill();
    });
  }));
  EXPECT_EQ(record.steppers.size(), 4);
  for (const auto& [job, nodes] : record.steppers) EXPECT_LE(nodes.size(), 4);
  // The coordinator itself may have been home to half of one job's twelve shards.
  EXPECT_LE(record.orders - orders_before, 6);
}

}  // namespace
}  // namespace tidewright::sim

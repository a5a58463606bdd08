// Jobs and nodes that cannot go on hold up nothing else. What would finish with a node dead finishes with it
// half alive.
#include "sim/stories/operator.hpp"
#include "sim/trial/sea_files.hpp"
#include "traversal/work.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;

// A machine's view of the files.
class Mount final : public platform::Objects {
 public:
  Result<std::optional<platform::Object>> stat(const std::string& path) override { return real_->stat(path); }
  Result<platform::Globbed> glob(const std::string& pattern) override { return real_->glob(pattern); }
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    if (lacks && object.path.ends_with(*lacks)) return unavailable(object.path + " is not mounted");
    return real_->read(object, offset, to);
  }

  std::optional<std::string> lacks = "";  // the files whose names end so

 private:
  std::shared_ptr<platform::Objects> real_ = platform::make_objects();
};

std::shared_ptr<Mount> unmount(const Stage& stage, const Indices& nodes) {
  const auto mount = std::make_shared<Mount>();
  for (const std::size_t node : nodes) stage.cluster.machine(node).objects = mount;
  return mount;
}

std::string on_a_flow(int particles, int shard_size, int legs, int leg_steps) {
  return fmt::format(R"(
      field = {{source = "vortices", cells = [8, 8, 8], interval = 0.03125}}
      time = {{start = 0, end = {}, step = 0.03125}}
      particles.count = {}
      physics.name = "rk4"
      tuning = {{brick = [4, 4, 4], shard_size = {}, leg_steps = {}}})",
                     legs * leg_steps / 32.0, particles, shard_size, leg_steps);
}

std::string on_a_mesh(int particles, int shard_size) {
  return fmt::format(R"(
      time = {{start = 1970-01-01T00:00:00Z, runtime = 16000, step = 400}}
      particles = {{count = {1}, region = [[0, 90], [-20, 20]]}}
      physics.name = "rk4"
      tuning = {{shard_size = {2}, leg_steps = 10}}
      [field]
      files = ['{0}/sea.nc']
      wind = ['u', 'v']
      mesh = '{0}/mesh.nc'
      coordinates = ['glamf', 'gphif']
      staggering = 'nemo'
      wind_along = 'grid')",
                     sea_folder().string(), particles, shard_size);
}

const supply::WindFiles& plain_files() {
  static const supply::WindFiles files(1, {1, 3, 10, 18});
  return files;
}

std::string on_a_plain_grid() {
  return fmt::format(R"(
      field = {{files = ['{}'], wind = ['u', 'v', 'w'], fastest = 1e6}}
      time = {{start = 1970-01-01T00:00:00Z, runtime = 4, step = 0.25}}
      particles.count = 100
      physics.name = "rk4"
      tuning = {{brick = [4, 4, 4], shard_size = 10, leg_steps = 4}})",
                     plain_files().path(0).string());
}

// With all its nodes, the job's steps take that long.
Scenario scenario_of(std::size_t nodes, const std::string& text, Duration length) {
  Scenario scenario = in_zones(nodes, 0);
  scenario.errands = {{.job = sample_job(text), .submitted_at = 1s}};
  scenario.costs = {.step_ns = static_cast<double>(length.count()) * nodes / scenario.steps(),
                    .task_max = 20ms};
  scenario.extra_time = 4 * length;
  return scenario;
}

void add_job(Scenario& scenario, const std::string& name, int priority, const std::string& text,
             Duration at) {
  scenario.errands.push_back(
      {.job = sample_job(fmt::format("name = '{}'\npriority = {}\n{}", name, priority, text)),
       .submitted_at = at});
}

// The jobs by name, as a client finds them at that time.
void look(const Stage& stage, Duration at, std::map<std::string, control::JobStatus>& jobs) {
  stage.world.after(at, [stage, &jobs] {
    const auto ask = [&jobs](client::Client& client) {
      const control::ClusterStatus status = client.cluster_status().value();
      for (const control::JobStatus& job : status.jobs) jobs[job.name] = job;
    };
    stage.users.emplace_back(stage.world, stage.cluster, fmt::format("asker{}", stage.users.size()), ask)
        .start();
  });
}

TEST(Blocked, NodesWithoutTheWindLeaveAJobToThoseThatHaveIt) {
  for (const std::string& text : {on_a_mesh(100, 10), on_a_mesh(1, 1), on_a_plain_grid()}) {
    for (const Indices& lacking : {Indices{4}, Indices{0, 1, 2, 3}, Indices{1, 2, 3, 4}}) {
      EXPECT_SOUND(tell(scenario_of(5, text, 1s), [&](const Stage& stage) { unmount(stage, lacking); }))
          << lacking.front() << text;
    }
  }
}

// Each member has two nodes, whose ids leave its number when divided by 3.
TEST(Blocked, NorDoesAMemberStayWithAPoolOfSuchNodes) {
  std::string text = on_a_plain_grid();
  const std::string file = fmt::format("'{}'", plain_files().path(0).string());
  text.replace(text.find(file), file.size(), fmt::format("{0}, {0}, {0}", file));
  text.replace(text.find("leg_steps"), 0, "pool_nodes = 2, ");
  for (const Indices& lacking : {Indices{1, 4}, Indices{0, 1, 2, 3, 4}, Indices{1, 2, 3, 4, 5}}) {
    EXPECT_SOUND(tell(scenario_of(6, text, 1s), [&](const Stage& stage) { unmount(stage, lacking); }))
        << lacking.front() << " " << lacking.size();
  }
}

TEST(Blocked, NorDoesARecountStayWithSuchANode) {
  std::string text = on_a_mesh(200, 10) + "\n[[grid]]\nname = 'g'\nx = [0, 90, 4]\ny = [-20, 20, 4]";
  text.replace(text.find("leg_steps = 10"), 14, "leg_steps = 40");
  std::map<std::string, control::JobStatus> jobs;
  Scenario scenario = scenario_of(4, "name = 'sea'" + text, 400ms);
  add_job(scenario, "late", 0, on_a_flow(1, 1, 1, 1), 31s);
  for (const Duration at : {1050ms, 1075ms, 1100ms, 1125ms, 1150ms, 1175ms, 1200ms, 1300ms, 1400ms}) {
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      stage.world.after(at, [stage] {
        stage.cluster.machine(3).kill();
        unmount(stage, {3});
      });
      stage.world.after(at + 700ms, [stage] { stage.cluster.start(3); });
      look(stage, 30s, jobs);
    }));
    EXPECT_EQ(jobs["sea"].state, JobState::done) << at.count();
  }
}

TEST(Blocked, IfNoNodeHasTheWindTheJobIsPausedAndKeepsItsLegs) {
  std::map<std::string, control::JobStatus> jobs;
  const Findings findings =
      tell(scenario_of(3, "name = 'sea'" + on_a_mesh(100, 10), 2s), [&](const Stage& stage) {
        const auto mount = unmount(stage, {0, 1, 2});
        mount->lacks = "sea.nc";
        look(stage, 30s, jobs);
        stage.world.after(40s, [mount] { mount->lacks.reset(); });
      });
  EXPECT_SOUND(findings);
  EXPECT_EQ(jobs["sea"].state, JobState::paused);
  EXPECT_NE(jobs["sea"].reason.find("sea.nc is not mounted"), std::string::npos) << jobs["sea"].reason;
  EXPECT_FALSE(findings.marks.contains("seeds in which steps were repeated"));
}

TEST(Blocked, ANodeWithoutWorkersGivesUpShardsThatNoOtherHasRoomFor) {
  Scenario scenario = scenario_of(2, on_a_flow(1100 * 2, 1, 26, 1), 2s);
  scenario.conditions.disk = {.latency = 10us, .sync_latency = 20us};
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.cluster.on_work = [](const traversal::Work& work) {
      if (work.self == 1) const_cast<traversal::Work&>(work).error = {Error::Kind::unavailable, "no worker"};
    };
  }));
}

TEST(Blocked, TrialsOfManyPausedJobsTakeNoPlace) {
  Scenario scenario = scenario_of(2, on_a_flow(1, 1, 1, 1), 100us);
  for (int job = 0; job < 200; ++job)
    add_job(scenario, std::to_string(job), 1 + job % 2, on_a_mesh(1, 1), 1s);
  add_job(scenario, "sound", 0, on_a_flow(200, 100, 4, 25), 40s);
  std::map<std::string, control::JobStatus> jobs;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const auto mount = unmount(stage, {0, 1});
    mount->lacks = "sea.nc";
    look(stage, 50s, jobs);
    stage.world.after(51s, [mount] { mount->lacks.reset(); });
  }));
  EXPECT_EQ(jobs["sound"].state, JobState::done);
  EXPECT_EQ(std::ranges::count_if(jobs, [](const auto& job) { return job.second.state == JobState::paused; }),
            200);
}

TEST(Blocked, APauseOfAllNodesIsChargedToNoJob) {
  Scenario scenario = scenario_of(3, "name = 'long'" + on_a_flow(300, 50, 20, 100), 20s);
  add_job(scenario, "short", 0, on_a_flow(120, 20, 2, 40), 2s);
  scenario.costs.task = scenario.costs.task_max = 5ms;
  scenario.extra_time = 10min;
  std::map<std::string, control::JobStatus> jobs;
  bool has_paused = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.cluster.on_work = [&, stage](const traversal::Work& work) {
      if (work.kit->job->name != "short" || work.visits.empty() || std::exchange(has_paused, true)) return;
      // With its one thread in a task of a minute, a simulated node is as still as a paused one.
      const auto index = stage.cluster.index_of(stage.onlooker.view().members[work.self].address);
      EventLoop& loop = stage.cluster.machine(index.value()).running()->loop;
      loop.slow_down(60s / scenario.costs.task_max);
      stage.world.after(0s, [&loop] { loop.slow_down(1); });
      for (std::size_t node = 0; node < 3; ++node) {
        stage.world.after(0s, [=] { stage.cluster.machine(node).running()->loop.pause(); });
        stage.world.after(60s, [=] { stage.cluster.machine(node).running()->loop.resume(); });
      }
      look(stage, 72s, jobs);
    };
  }));
  EXPECT_EQ(jobs["short"].state, JobState::done);
  EXPECT_EQ(jobs["long"].state, JobState::running);
}

// Node 2 is drained from 10 s on, and is safe to stop within 10 s more.
void expect_a_quick_drain(const Scenario& scenario, JobState meanwhile,
                          const std::function<void(const Stage&)>& story) {
  std::optional<User> user;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    story(stage);
    user.emplace(stage.world, stage.cluster, "operator", [=](client::Client& client) {
      Operator person(client, stage);
      ASSERT_TRUE(person.set({2}, membership::Service::draining));
      EXPECT_TRUE(person.await_drained({2}, 10s));
      EXPECT_EQ(client.cluster_status().value().jobs.at(0).state, meanwhile);
    });
    stage.world.after(10s, [&] { user->start(); });
  }));
  EXPECT_TRUE(user->finished());
}

TEST(Blocked, ADrainDoesNotWaitForALongLeg) {
  expect_a_quick_drain(scenario_of(3, on_a_flow(96, 8, 1, 1600), 1min), JobState::running,
                       [](const Stage&) {});
}

TEST(Blocked, NorForAPausedJobThatFillsTheOtherNodes) {
  Scenario scenario = scenario_of(3, on_a_mesh(3100, 1), 1s);
  scenario.conditions.disk = {.latency = 10us, .sync_latency = 20us};
  expect_a_quick_drain(scenario, JobState::paused, [](const Stage& stage) {
    const auto mount = unmount(stage, {0, 1, 2});
    stage.world.after(25s, [mount] { mount->lacks.reset(); });
  });
}

}  // namespace
}  // namespace tidewright::sim

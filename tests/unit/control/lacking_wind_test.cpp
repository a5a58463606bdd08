// What a job's supervisor makes of nodes that say they lack its wind.
#include <spdlog/logger.h>

#include "control/coordinator/job_queue.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

// Three nodes, whose reports are made up here.
class LackingWind : public testing::Test {
 protected:
  static constexpr JobId job = 100;
  static constexpr Step foremost = 5;

  LackingWind() : facts_(3), clock_(world_.add_machine("host:1").start_client().clock), log_("test") {
    for (NodeId node = 0; node < 3; ++node) {
      membership::Member& member = view_.members.emplace_back();
      member = {.address = std::to_string(node), .threads = 1, .standing = membership::Standing::present};
      member.disk = node + 1;
    }
    ring_ = store::Ring(view_);
    add(job);
    step(0, foremost);
    pass(1s);
  }

  void add(JobId id) {
    const JobRecord record{
        .status = {.id = id}, .uploading = false, .place = id, .outline = Cluster::make_job(3, 4)};
    jobs_.try_emplace(id, record, 0s, clock_, log_);
    activities_[id].resize(3);
  }
  void set_lack(NodeId node, bool lacks, JobId id = job) {
    activities_[id][node].unfit.reset();
    if (lacks)
      activities_[id][node].unfit = {.reason = "no such file", .lacks_wind = true, .can_be_home = true};
  }
  void step(NodeId node, Step at) {
    job::Activity& activity = activities_[job][node];
    ++activity.counts.steps;
    (activity.occupancy = {}).add(0, {at, at});
  }

  // Pulses for that long, and returns the states that the job has had.
  std::set<JobState> pass(
      Duration time, const std::function<void()>& each_pulse = [] {}) {
    std::set<JobState> states;
    for (const Duration end = now_ + time; now_ < end; now_ += 100ms) {
      each_pulse();
      const std::set<JobId> traced = choose_traced(jobs_, true, census(), "");
      for (auto& [id, each] : jobs_) {
        for (NodeId node = 0; node < 3; ++node)
          each.report(node, each.is_traced() ? &activities_[id][node] : nullptr, nullptr, census());
        OrdersByNode orders;
        each.take_stock(census());
        each.reconcile(census(),
                       {.may_trace = traced.contains(id), .informed = true, .may_move_homes = false}, {},
                       orders);
      }
      states.insert(supervisor().state());
    }
    return states;
  }
  std::set<JobState> repeat_steps_for(Duration time) {
    return pass(time, [this] { step(1, foremost - 1); });
  }

  Census census() const { return {view_, facts_, ring_, now_}; }
  Supervisor& supervisor() { return jobs_.at(job); }

  const std::set<JobState> paused{JobState::paused}, running{JobState::running};

 private:
  sim::World world_{1};
  membership::View view_;
  std::vector<NodeFacts> facts_;
  store::Ring ring_;
  platform::Clock& clock_;
  spdlog::logger log_;
  Duration now_ = 1s;
  Supervisors jobs_;
  std::map<JobId, std::vector<job::Activity>> activities_;
};

TEST_F(LackingWind, RepeatedStepsDoNotShowThatOthersHaveItAndAFurtherOneDoes) {
  set_lack(0, true);
  EXPECT_EQ(repeat_steps_for(10s), paused);
  step(1, foremost + 1);
  EXPECT_EQ(pass(10s), running);
  set_lack(1, true);
  EXPECT_EQ(pass(10s), paused);
}

TEST_F(LackingWind, ALegOfParticlesThatAreBehindShowsItToo) {
  set_lack(0, true);
  EXPECT_EQ(repeat_steps_for(5s), paused);
  supervisor().catalog().replace(
      1, 2, std::array{store::Holding{.job = job, .shard = 2, .first_leg = 0, .end_leg = 1}});
  EXPECT_EQ(pass(1s), running);
}

TEST_F(LackingWind, RepeatedStepsPauseNoJobWhoseNodesAllHaveIt) {
  EXPECT_EQ(repeat_steps_for(60s), running);
  set_lack(0, true);
  EXPECT_EQ(repeat_steps_for(5s), paused);
  set_lack(0, false);
  EXPECT_EQ(repeat_steps_for(5s), running);
}

// Homes release lost particles again only once the job has stood still.
TEST_F(LackingWind, AStandstillIsCountedAndNamedWhileItIsInDoubt) {
  set_lack(0, true);
  EXPECT_EQ(pass(130s), paused);
  EXPECT_GE(supervisor().pulse(census()).still_s, 129U);
  EXPECT_NE(supervisor().reason().find("no such file"), std::string::npos);
}

// A trial begins at the last stored leg, so it may take any time to get further than before.
TEST_F(LackingWind, ATrialOnOtherNodesLastsWhileTheyStep) {
  for (JobId id = 1; id <= 8; ++id) {
    add(id);
    for (NodeId node = 0; node < 3; ++node) set_lack(node, true, id);
    pass(300ms);
  }
  set_lack(0, true);
  pass(1s);
  ASSERT_FALSE(supervisor().is_traced());
  repeat_steps_for(16s);
  bool was_stopped = false;
  pass(100s, [&] {
    was_stopped |= !supervisor().is_traced();
    step(1, foremost - 1);
  });
  EXPECT_FALSE(was_stopped);
  pass(31s);
  EXPECT_FALSE(supervisor().is_traced());
}

}  // namespace
}  // namespace tidewright::control

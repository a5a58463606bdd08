// Each of these failed once. journal/bugs-the-simulator-found.md tells how.
#include "control/keys.hpp"
#include "control/messages.hpp"
#include "placement/blocks.hpp"
#include "sim/stories/story.hpp"
#include "store/messages.hpp"

namespace tidewright::sim {
namespace {

bool is_slices(platform::Channel channel, ByteView frame) {
  const auto message = channel == platform::Channel::store ? store::decode_message(frame) : std::nullopt;
  return message && std::holds_alternative<store::Slices>(*message);
}

TEST(Regression, AJobOfSeveralLegsEndsWithNoFaultAtAll) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c"}), {}));
}

TEST(Regression, AClientLeavesAGoBetweenWhoseCoordinatorWasDeposed) { EXPECT_SOUND(run_trial(1820480210)); }

TEST(Regression, TheCoordinatorMissesItsOwnFirstPulse) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c"}), [](const Stage& stage) {
    drop_frames(stage, [dropped = false](std::size_t from, std::size_t to, auto, auto) mutable {
      return from == to && !std::exchange(dropped, true);
    });
  }));
}

TEST(Regression, TwoDeafNodesDoNotKeepTheLeadBetweenThem) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d", "e"}), [](const Stage& stage) {
    stage.world.after(1500ms, [stage] { deafen(stage, 0); });
    stage.world.after(6s, [stage] { deafen(stage, stage.cluster.index_of(stage.onlooker.lead()).value()); });
  }));
}

TEST(Regression, NodesThatOnceStoodAloneGetAnotherTurnToLead) {
  for (std::size_t first_mended = 0; first_mended < 4; ++first_mended) {
    EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d"}), [=](const Stage& stage) {
      stage.world.after(1500ms, [=] {
        for (std::size_t node = 0; node < 4; ++node) deafen(stage, node);
      });
      stage.world.after(40s, [=] {
        stage.world.fabric.mend_all();
        deafen(stage, (first_mended + 2) % 4);
        deafen(stage, (first_mended + 3) % 4);
      });
    }));
  }
}

TEST(Regression, AHomeIsCutOffFromTheOnlyOtherHost) {
  EXPECT_SOUND(tell(plain_scenario({"a", "a", "a", "b"}), [](const Stage& stage) {
    stage.world.after(1500ms, [stage] { cut_link(stage, 1, 3); });
  }));
}

TEST(Regression, TheOnlyRelayIsAbsentInAnOldView) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c"}), [](const Stage& stage) {
    // The job then needs nodes 1 and 2, and node 1 can reach the coordinator only through node 2.
    stage.cluster.machine(0).drive.capacity_bytes = 0;
    stage.world.after(1500ms, [stage] { stage.cluster.machine(2).kill(); });
    stage.world.after(4s, [stage] { cut_link(stage, 0, 1); });
    stage.world.after(5s, [stage] { stage.cluster.start(2); });
  }));
}

TEST(Regression, APausedJobLetsItsNodesSleep) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  for (auto& node : scenario.nodes) node.settings.particle_memory_bytes = 4 * KiB;
  scenario.errands.front().read_meanwhile = false;
  std::uint64_t events = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const auto set_disks = [stage](std::uint64_t bytes) {
      for (std::size_t node = 0; node < 3; ++node) stage.cluster.machine(node).drive.capacity_bytes = bytes;
    };
    stage.world.after(1500ms, [=] { set_disks(0); });
    stage.world.after(20s, [&, stage] { events = stage.world.scheduler.events_run(); });
    stage.world.after(30s, [&, stage, set_disks] {
      events = stage.world.scheduler.events_run() - events;
      set_disks(GiB);
    });
  }));
  EXPECT_GT(events, 0U);
  EXPECT_LT(events, 6000U);  // beats make 2,600, and looking for work every 2 ms would make 15,000 more
}

TEST(Regression, AHomeWithAFullDiskCanReachOnlyOneOther) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c"}), [](const Stage& stage) {
    stage.cluster.machine(1).drive.capacity_bytes = 0;
    stage.world.after(1500ms, [stage] { cut_link(stage, 1, 2); });
  }));
}

TEST(Regression, AClientLeavesACoordinatorThatWasReplacedUnawares) {
  for (const Duration replaced_at : {2s, 4s, 15s}) {
    EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d", "e"}), [=](const Stage& stage) {
      // All of the client's contacts lose the registry for good, and the other nodes for a while.
      stage.world.after(1500ms, [=] {
        stage.world.registry.down = true;
        for (std::size_t node = 0; node < 3; ++node) {
          stage.world.registry.cut_off.insert(stage.cluster.machine(node).number);
          cut_link(stage, node, 3);
          cut_link(stage, node, 4);
        }
      });
      stage.world.after(replaced_at, [=] { stage.world.registry.down = false; });
    }));
  }
}

TEST(Regression, TheOnlyCopyIsCutOffFromTheOnlyOtherHost) {
  EXPECT_SOUND(tell(plain_scenario({"a", "a", "b"}), [](const Stage& stage) {
    stage.world.after(2s, [stage] {
      cut_link(stage, 1, 2);
      stage.cluster.machine(2).kill();
      stage.durability.damage(2, [](Drive& drive) { drive.replace_with({}); });
      stage.cluster.start(2);
    });
  }));
}

TEST(Regression, AReaderOnASlowLinkDoesNotDrownInItsOwnRepeats) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].read_meanwhile = false;
  scenario.errands[0].job.submission.job.plan.shard_size = 1;
  std::size_t answers = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    // Each shard's answer is made so heavy that it takes about half a second.
    stage.world.fabric.weigh = [&](platform::Channel channel, ByteView frame) {
      if (!is_slices(channel, frame)) return frame.size();
      ++answers;
      return frame.size() * 250'000;
    };
    stage.world.conditions.network.socket_bytes = 1024 * GiB;
  }));
  const std::size_t needed = 2 * 96;  // by the owner, and by the final inspection
  EXPECT_LT(answers, needed * 3 / 2);
}

TEST(Regression, ASubmissionLandsLateAndItsClientHasDied) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b"}), [](const Stage& stage) {
    stage.world.registry.hold_back = [stage,
                                      held = false](const auto& commit) mutable -> std::optional<Duration> {
      const bool of_a_job = !commit.put.empty() && commit.put.back().first.starts_with(control::keys::jobs);
      if (!of_a_job || std::exchange(held, true)) return std::nullopt;
      stage.world.after({}, [&owner = stage.users.front()] {
        owner.machine().kill();
        owner.start();
      });
      return 1s;
    };
  }));
}

TEST(Regression, TheLargerSideOfAPartitionHasNoWorkingDisk) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d", "e"}), [](const Stage& stage) {
    stage.world.after(1500ms, [stage] {
      for (std::size_t node = 0; node < 3; ++node) {
        stage.cluster.machine(node).drive.capacity_bytes = 0;
        cut_link(stage, node, 3);
        cut_link(stage, node, 4);
      }
    });
  }));
}

TEST(Regression, AReaderIsNotSentTheStates) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].read_meanwhile = false;
  scenario.errands[0].job = heavy_sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.125, record_every = 0.125}
      particles.count = 12
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 4, leg_steps = 2})");
  std::size_t bytes = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.fabric.weigh = [&](platform::Channel channel, ByteView frame) {
      if (is_slices(channel, frame)) bytes += frame.size();
      return frame.size();
    };
  }));
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, scenario.errands[0].job.submission.job.physics.state_bytes);
}

TEST(Regression, EachOfTwoHoldersIsCutOffFromOneOfTwoTargets) {
  EXPECT_SOUND(tell(plain_scenario({"a", "a", "a", "b"}), [](const Stage& stage) {
    // What node 1 stores is then on nodes 1 and 2, and only node 2 can pass it to the other host.
    stage.world.after(1500ms, [stage] {
      cut_link(stage, 1, 3);
      cut_link(stage, 2, 0);
    });
  }));
}

TEST(Regression, ANodeThatStartsWhileCutOffFromItsGathererErasesADeletedJob) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d", "e"});
  scenario.errands[0].aim = Scenario::Errand::Aim::erase;
  scenario.errands[0].regret_after = 2s;
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.world.after(2s, [stage] {
      ASSERT_FALSE(stage.durability.chunks_on(2).empty());
      stage.cluster.machine(2).kill();
      for (const std::size_t node : {0, 1, 3}) cut_link(stage, 2, node);
    });
    stage.world.after(5s, [stage] { stage.cluster.start(2); });
  }));
}

TEST(Regression, PowerFailsWhileASubmissionFillsTheClientsQueue) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.conditions.network.socket_bytes = 0;
  scenario.conditions.network.queue_bytes_max = 16 * KiB;
  scenario.errands[0].job.submission.job.text.resize(32 * KiB, ' ');
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    drop_frames(stage, [stage, struck = false](auto, std::size_t to, auto, ByteView frame) mutable {
      Machine& coordinator = stage.cluster.machine(0);
      if (to != coordinator.number || frame.size() < 32 * KiB || std::exchange(struck, true)) return false;
      coordinator.running()->loop.pause();
      stage.world.after(10ms, [stage] { stage.cluster.machine(0).lose_power(); });
      stage.world.after(20ms, [stage] { stage.cluster.start(0); });
      return false;
    });
  }));
}

TEST(Regression, ACoordinatorThatCannotReadTheJobsMakesWay) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c"}), [](const Stage& stage) {
    stage.world.registry.fails_to_read = [stage](std::size_t machine, const std::string& prefix) {
      return machine == stage.cluster.machine(0).number && prefix == control::keys::jobs;
    };
  }));
}

TEST(Regression, SoDoesOneWhoseLargeWritesNeverArrive) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].job.submission.job.text.resize(2 * KiB, ' ');
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.world.registry.never_arrives = [stage](std::size_t machine, const auto& transaction) {
      return machine == stage.cluster.machine(0).number &&
             std::ranges::any_of(transaction.put, [](const auto& put) { return put.second.size() > KiB; });
    };
  }));
}

// The job's record alone gets through, and is written again after each failure to record its end.
TEST(Regression, EvenIfItsMiddlingWritesDo) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].job.submission.job.name.resize(200, 'n');
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.world.after(2s, [stage] {
      stage.world.registry.never_arrives = [stage](std::size_t machine, const auto& transaction) {
        return machine == stage.cluster.machine(0).number && transaction.put.size() > 1;
      };
    });
  }));
}

// One job's record has more bytes than all the values of the other's end, and yet makes a smaller request.
TEST(Regression, EvenIfAnotherJobsLargerRecordDoes) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands.push_back(scenario.errands[0]);
  scenario.errands[0].job.submission.job.name = "n";
  scenario.errands[1].job.submission.job.name.resize(200, 'n');
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.world.after(2s, [stage] {
      stage.world.registry.never_arrives = [stage](std::size_t machine, const auto& transaction) {
        return machine == stage.cluster.machine(0).number && transaction.put.size() > 1;
      };
    });
  }));
}

TEST(Regression, AReaderAsksForNothingTwiceWhileBytesArrive) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].read_meanwhile = false;
  scenario.conditions.network.socket_bytes = 1024 * GiB;
  std::size_t answers = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    // Most answers come at once, so that the reader learns to be impatient. Every sixth takes 4 s.
    stage.world.fabric.weigh = [&](platform::Channel channel, ByteView frame) {
      const bool heavy = is_slices(channel, frame) && ++answers % 6 == 0;
      return heavy ? static_cast<std::size_t>(4 * scenario.conditions.network.bytes_per_second)
                   : frame.size();
    };
  }));
  EXPECT_EQ(answers, 2 * 12);  // each shard for the owner, and for the final inspection
}

TEST(Regression, TheOnlyCopyIsCutOffFromEveryDiskWithRoom) {
  for (const Duration struck_at : {2500ms, 6000ms}) {  // during the job, and after it
    Scenario scenario = plain_scenario({"a", "b", "c", "d"});
    scenario.errands.push_back({.job = scenario.errands[0].job, .submitted_at = 7s});
    EXPECT_SOUND(tell(scenario, [=](const Stage& stage) {
      // Node 0 coordinates and reaches all. Only nodes 2 and 3 have room, and only node 1 has any chunks.
      stage.cluster.machine(0).drive.capacity_bytes = 0;
      stage.world.after(struck_at, [stage] {
        stage.cluster.machine(1).drive.capacity_bytes = 0;
        for (const std::size_t node : {2, 3}) {
          cut_link(stage, 1, node);
          stage.cluster.machine(node).kill();
          stage.durability.damage(node, [](Drive& drive) { drive.replace_with({}); });
          stage.cluster.start(node);
        }
      });
    }));
  }
}

TEST(Regression, NodesThatHaveNeverJoinedGetATurnToLead) {
  for (const Duration found_at : {70s, 77s, 84s}) {
    EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d", "e", "f"}), [=](const Stage& stage) {
      // Nodes 4 and 5 hear nobody but each other. They find etcd late, when their tries have grown rare.
      for (std::size_t node = 0; node < 4; ++node) {
        for (const std::size_t late : {4, 5}) cut_link(stage, node, late);
        stage.world.after(1500ms, [=] { deafen(stage, node); });
      }
      stage.world.registry.cut_off = {stage.cluster.machine(4).number, stage.cluster.machine(5).number};
      stage.world.after(found_at, [=] { stage.world.registry.cut_off.clear(); });
    }));
  }
}

// A deaf coordinator says that it reaches one node. Those who hear that must not take it for their own side.
TEST(Regression, NodesThatCanHearSoonTakeTheLeadFromOneThatCannot) {
  for (const Duration found_at : {40s, 47s, 54s}) {
    std::optional<std::size_t> lead;
    EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d", "e", "f"}), [&](const Stage& stage) {
      stage.world.after(1500ms, [stage] {
        for (std::size_t node = 0; node < 4; ++node) deafen(stage, node);
        stage.world.registry.cut_off = {stage.cluster.machine(4).number, stage.cluster.machine(5).number};
      });
      // News is lost with the gatherers, so the two do not learn that they are taken for absent.
      drop_frames(stage, [stage](std::size_t from, std::size_t to, platform::Channel channel,
                                 ByteView frame) {
        const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
        const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
        return pulse != nullptr && stage.world.now() > 1500ms && from != to &&
               from < stage.cluster.machine(4).number && !pulse->news.members.empty();
      });
      stage.world.after(found_at, [stage] { stage.world.registry.cut_off.clear(); });
      stage.world.after(found_at + 8s, [&, stage] { lead = stage.cluster.index_of(stage.onlooker.lead()); });
    }));
    EXPECT_GE(lead.value_or(4), 4U);  // the job may be done by then
  }
}

TEST(Regression, WhicheverNodeDoesTheWorkSeemsSlow) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"});
  // Its tasks are so long that alarms ring late.
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 2, step = 0.03125, record_every = 0.125}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 96, leg_steps = 32})");
  scenario.costs = {.step_ns = 20e9 / scenario.steps(), .task_max = 100ms};
  EXPECT_SOUND(tell(scenario, {}));
}

// Cuts spread the job above. One particle cannot be divided, so here one node at a time has all the work.
TEST(Regression, TheOneNodeThatDoesAllTheWorkSeemsSlow) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"});
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.02}
      time = {start = 0, end = 4, step = 0.02, record_every = 0.2}
      particles.count = 1
      physics.name = "rk4"
      tuning = {brick = [8, 8, 8], leg_steps = 100})");
  scenario.costs = {.step_ns = 20e9 / scenario.steps(), .task_max = 100ms};
  EXPECT_SOUND(tell(scenario, {}));
}

TEST(Regression, ASlowNodeHandsOnItsParticles) {
  constexpr std::size_t slow = 3;
  std::optional<std::uint64_t> verdict;  // the version of the bulletin that has it
  std::vector<std::uint64_t> steps;      // as the node reports them, once it knows
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d"}), [&](const Stage& stage) {
    stage.world.after(1500ms, [stage] { stage.cluster.machine(slow).running()->loop.slow_down(20); });
    drop_frames(stage, [&, stage](std::size_t from, std::size_t, platform::Channel channel, ByteView frame) {
      const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
      if (!message) return false;
      if (const auto* pulse = std::get_if<control::Pulse>(&*message); pulse != nullptr && !verdict) {
        for (const auto& [node, entry] : pulse->news.members)
          if (entry.value.standing == membership::Standing::slow) verdict = pulse->news.version;
      }
      const auto* report = std::get_if<control::Report>(&*message);
      if (report != nullptr && from == stage.cluster.machine(slow).number && verdict &&
          report->version >= *verdict && !report->activities.empty())
        steps.push_back(report->activities.front().counts.steps);
      return false;
    });
  }));
  ASSERT_GT(steps.size(), 5);
  EXPECT_LE(std::set(steps.begin(), steps.end()).size(), 2);  // one visit may have been under way
}

TEST(Regression, ANodeOfHalfTheSpeedGetsASmallerBlock) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d"});
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [32, 32, 32], interval = 0.5}
      time = {start = 0, end = 4, step = 0.03125, record_every = 0.5}
      particles.count = 2000
      physics.name = "rk4"
      tuning = {brick = [8, 8, 8], leg_steps = 8})");
  scenario.costs = {.step_ns = 40e9 / scenario.steps(), .task_max = 5ms};
  job::Cut cut;
  job::BrickGrid grid{.counts = {4, 4, 4}};
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(900ms, [stage] { stage.cluster.machine(3).running()->loop.slow_down(2); });
    drop_frames(stage, [&](std::size_t, std::size_t, platform::Channel channel, ByteView frame) {
      const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
      const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
      if (pulse != nullptr && !pulse->beat.traced.empty())
        for (const job::Cut& sent : pulse->beat.traced.front().pulse.pools.cuts) cut = sent;
      return false;
    });
  }));
  std::array<double, 4> sizes{};
  std::vector<placement::Share> owners;
  for (field::BrickIndex brick = 0; brick < 64; ++brick) {
    placement::find_owners(grid, cut.trees.at(0), brick, owners);
    for (const auto [node, share] : owners) sizes.at(node) += share;
  }
  EXPECT_GT(sizes[3], 0);
  EXPECT_LT(sizes[3], 0.8 * std::min({sizes[0], sizes[1], sizes[2]}));
}

TEST(Regression, UsersWhoAreCutFromTheCoordinatorSubmitWaitCancelAndDelete) {
  using Aim = Scenario::Errand::Aim;
  for (const auto& [aim, end] :
       {std::pair(Aim::finish, control::JobState::done), std::pair(Aim::cancel, control::JobState::cancelled),
        std::pair(Aim::erase, control::JobState::deleted)}) {
    Scenario scenario = plain_scenario({"a", "b", "c", "d"});
    scenario.errands.front().aim = aim;
    control::JobState last = control::JobState::queued;
    EXPECT_SOUND(tell(std::move(scenario), [&](const Stage& stage) {
      for (const User& user : stage.users)
        stage.world.fabric.cut(user.machine().number, stage.cluster.machine(0).number);
      auto& on_commit = stage.world.registry.on_commit;
      on_commit = [&, stage, usual = on_commit](const auto& transaction) {
        usual(transaction);
        for (const auto& [id, job] : stage.onlooker.jobs()) last = job.state;
      };
    }));
    EXPECT_EQ(last, end);
  }
}

TEST(Regression, ANewCoordinatorDoesNotHearItselfThroughARelay) {
  std::size_t relayed = 0;
  EXPECT_SOUND(tell(plain_scenario({"a", "b", "c", "d"}), [&](const Stage& stage) {
    stage.world.after(1500ms, [stage] { stage.cluster.machine(0).kill(); });
    // Until its successor has heard its own first pulse, it goes on reporting by detours.
    drop_frames(
        stage, [&, stage](std::size_t from, std::size_t to, platform::Channel channel, ByteView frame) {
          const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
          const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
          if (pulse == nullptr || to != stage.cluster.machine(pulse->news.coordinator).number) return false;
          relayed += from != to;
          return from == to && stage.world.now() > 1500ms && stage.world.now() < 4s;
        });
  }));
  EXPECT_EQ(relayed, 0);
}

}  // namespace
}  // namespace tidewright::sim

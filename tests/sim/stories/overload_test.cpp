// A cluster whose links are full slows down, and recovers by itself: whatever is repeated gets cheaper or
// rarer.
#include "sim/stories/pulses.hpp"

namespace tidewright::sim {
namespace {

// Each node has a host of its own, and the network has the timeouts that ship.
Scenario cluster_of(std::size_t nodes) {
  std::vector<std::string> hosts;
  for (std::size_t node = 0; node < nodes; ++node) hosts.push_back(fmt::format("h{}", node));
  Scenario scenario = plain_scenario(hosts);
  for (std::size_t node = 1; node < nodes; ++node) scenario.nodes[node].starts_at = 20ms + 1ms * node;
  scenario.costs = plain_scenario({"a", "b"}).costs;
  scenario.conditions.network.unacknowledged_max = 5s;
  return scenario;
}

SampleJob ensemble(int members, int seed) {
  return sample_job(fmt::format(R"(
      name = "job{1}"
      field = {{source = "vortices", cells = [8, 8, 8], interval = 0.5, members = {0}}}
      time = {{start = 0, end = 4, step = 0.125}}
      particles = {{count = 2, seed = {1}}}
      physics.name = "rk4"
      tuning = {{brick = [4, 4, 4], leg_steps = 4}}
      grid = [{{name = 'g', x = [0, 1, 4], y = [0, 1, 4]}}])",
                                members, seed));
}

std::size_t absences(const Stage& stage) {
  std::size_t count = 0;
  for (const membership::Member& member : stage.onlooker.view().members) count += member.absences;
  return count;
}

template <class Kind>
std::optional<Kind> message_in(platform::Channel channel, ByteView frame) {
  if (channel != platform::Channel::control) return std::nullopt;
  const auto message = control::decode(platform::Overlay::contents_of(frame));
  const Kind* wanted = message ? std::get_if<Kind>(&*message) : nullptr;
  return wanted != nullptr ? std::optional(*wanted) : std::nullopt;
}

TEST(Overload, TenJobsOnThinLinksLoseNoNode) {
  Scenario scenario = cluster_of(64);
  scenario.conditions.network.bytes_per_second = 500e3;
  scenario.errands.clear();
  for (int job = 0; job < 10; ++job)
    scenario.errands.push_back({.job = ensemble(40, job), .submitted_at = 3s});
  scenario.costs.step_ns = 1e6;
  std::size_t absent = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    for (Duration at = 3s; at < 3min; at += 1s)
      stage.world.after(at, [&, stage] { absent = std::max(absent, absences(stage)); });
  }));
  EXPECT_EQ(absent, 0U);
}

TEST(Overload, ANodeIsSentEachCutOnceThoughAnotherLacksIt) {
  Scenario scenario = cluster_of(9);
  scenario.costs = plain_scenario(std::vector<std::string>(9, "a")).costs;
  std::map<std::pair<std::size_t, std::uint32_t>, int> sent;  // by machine and version
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const std::size_t deaf = stage.cluster.machine(8).number, other = stage.cluster.machine(7).number;
    drop_frames(stage, [&, stage, deaf, other](std::size_t, std::size_t to, auto channel, ByteView frame) {
      const auto pulse = message_in<control::Pulse>(channel, frame);
      if (!pulse || pulse->beat.traced.empty()) return false;
      const std::vector<job::Cut>& cuts = pulse->beat.traced[0].pulse.pools.cuts;
      if (to == other)
        for (const job::Cut& cut : cuts) ++sent[{to, cut.version}];
      return to == deaf && !cuts.empty() && stage.world.now() < 1700ms;
    });
  }));
  ASSERT_FALSE(sent.empty());
  for (const auto& [cut, times] : sent) EXPECT_EQ(times, 1) << "cut " << cut.second;
}

// Its frames still arrive, in order, but ever later. Once it calls the others absent, one of them must take
// over.
TEST(Overload, StaleAcknowledgementsKeepNobodyInOffice) {
  Scenario scenario = cluster_of(5);
  scenario.errands[0].submitted_at = 170s;
  Duration led_in_vain{};
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const std::size_t lead = stage.cluster.machine(0).number;
    const auto is_replaying = std::make_shared<bool>(false);
    drop_frames(stage, [=](std::size_t from, std::size_t to, auto channel, ByteView frame) {
      const Duration now = stage.world.now();
      if (*is_replaying || from != lead || to == lead || now < 2s || now > 130s) return false;
      if (!message_in<control::Pulse>(channel, frame)) return false;
      stage.world.after((now - 2s) / 4, [=, bytes = Bytes(frame.begin(), frame.end())] {
        *is_replaying = true;
        stage.cluster.machine(0).running()->network.send(to + 1, channel, bytes);
        *is_replaying = false;
      });
      return true;
    });
    for (Duration at = 2s; at < 130s; at += 1s) {
      stage.world.after(at, [&, stage] {
        const bool leads_still = stage.cluster.index_of(stage.onlooker.lead()) == 0U;
        if (leads_still && !stage.onlooker.view().alive(1)) led_in_vain += 1s;
      });
    }
  }));
  EXPECT_LT(led_in_vain / 1s, 20);
}

// The last 16 nodes are one machine. Its link is cut from 5 s to 30 s.
void cut_off_a_machine(const Stage& stage, double packets_per_second) {
  const std::size_t first = stage.cluster.size() - 16;
  std::vector<std::size_t> inside;
  for (std::size_t node = first; node < stage.cluster.size(); ++node)
    inside.push_back(stage.cluster.machine(node).number);
  stage.world.after(4s, [=] { stage.world.fabric.put_behind(Tunnel(packets_per_second), inside); });
  stage.world.after(5s, [=] {
    for (std::size_t node = first; node < stage.cluster.size(); ++node)
      for (std::size_t other = 0; other < first; ++other) cut_link(stage, node, other);
  });
  stage.world.after(30s, [=] { stage.world.fabric.mend_all(); });
}

TEST(Overload, AMachineThatWasCutOffGetsBackThroughAThinLink) {
  Scenario scenario = cluster_of(144);
  scenario.errands[0].submitted_at = 70s;
  std::size_t absent = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    cut_off_a_machine(stage, 400);
    stage.world.after(65s, [&, stage] {
      absent = std::ranges::count(stage.onlooker.view().members, membership::Standing::absent,
                                  &membership::Member::standing);
    });
  }));
  EXPECT_EQ(absent, 0U);
}

TEST(Overload, NodesThatAreCutOffGrowQuiet) {
  Scenario scenario = cluster_of(48);
  scenario.errands[0].submitted_at = 35s;
  std::uint64_t frames = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    cut_off_a_machine(stage, 1e6);
    drop_frames(stage, [&, stage](std::size_t from, std::size_t to, auto, auto) {
      frames += stage.world.now() > 20s && !stage.world.fabric.is_open(from, to) ? 1 : 0;
      return false;
    });
  }));
  EXPECT_LT(frames / 16 / 10, 8U) << "frames into the cut, for each node and second";
}

// Those nodes wait for their processors for a quarter of a second at a time.
void hinder(const Stage& stage, std::size_t first, std::size_t end, Duration from, Duration until) {
  for (Duration at = from; at < until; at += 300ms) {
    for (std::size_t node = first; node < end; ++node) {
      stage.world.after(at, [=] { stage.cluster.machine(node).running()->loop.pause(); });
      stage.world.after(at + 280ms, [=] { stage.cluster.machine(node).running()->loop.resume(); });
    }
  }
}

TEST(Overload, BusyMachinesDoNotKeepAPausedCoordinator) {
  for (const std::size_t first_busy : {39, 1}) {
    Scenario scenario = cluster_of(48);
    scenario.errands[0].submitted_at = 25s;
    bool is_replaced = false;
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      hinder(stage, first_busy, 48, 2s, 24s);
      stage.world.after(12s, [&, stage] {
        ASSERT_EQ(stage.cluster.index_of(stage.onlooker.lead()), 0U);
        stage.cluster.machine(0).running()->loop.pause();
      });
      stage.world.after(22s, [&, stage] {
        is_replaced = stage.cluster.index_of(stage.onlooker.lead()) != 0U;
        stage.cluster.machine(0).running()->loop.resume();
      });
    }));
    EXPECT_TRUE(is_replaced) << first_busy;
  }
}

TEST(Overload, ARecountDoesNotWaitForTheLatenessOfOthers) {
  Scenario scenario = cluster_of(48);
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [16, 16, 16], interval = 0.125}
      time = {start = 0, end = 6, step = 0.03125}
      particles.count = 1200
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 25, leg_steps = 16, sum_parts = 6, pool_nodes = 48}
      grid = [{name = 'g', x = [0, 1, 16], y = [0, 1, 16]}])");
  scenario.costs = {.step_ns = 12e9 * 48 / static_cast<double>(scenario.steps()), .task_max = 10ms};
  Duration last_step{}, standstill{};
  bool was_recounted = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(4s, [=] { stage.cluster.machine(20).kill(); });
    hinder(stage, 39, 48, 4s, 8s);
    watch_pulses(stage, [&](const control::Pulse& pulse) {
      for (const control::Traced& traced : pulse.beat.traced)
        for (const auto& [member, summing] : traced.pulse.summing)
          was_recounted |= summing.recount.serial > 0;
    });
    stage.cluster.on_work = [&, stage, steps = std::uint64_t{0}](const traversal::Work&) mutable {
      if (std::exchange(steps, stage.cluster.effort().steps) == steps) return;
      if (last_step > 0s) standstill = std::max(standstill, stage.world.now() - last_step);
      last_step = stage.world.now();
    };
  }));
  EXPECT_TRUE(was_recounted);
  EXPECT_LT(standstill / 1ms, 4000);
}

TEST(Overload, ALoneNodeTakesNoTurnFromAFullCluster) {
  Scenario scenario = cluster_of(5);
  scenario.errands[0].submitted_at = 100s;
  bool has_led = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    for (std::size_t node = 0; node < 4; ++node) {
      Drive& drive = stage.cluster.machine(node).drive;
      stage.world.after(1s, [&drive] { drive.capacity_bytes = 0; });
      stage.world.after(10s, [=] { cut_link(stage, node, 4); });
      stage.world.after(90s, [&drive] { drive.capacity_bytes = GiB; });
    }
    for (Duration at = 10s; at < 90s; at += 500ms)
      stage.world.after(at, [&, stage] { has_led |= stage.cluster.index_of(stage.onlooker.lead()) == 4U; });
    stage.world.after(90s, [=] { stage.world.fabric.mend_all(); });
  }));
  EXPECT_FALSE(has_led);
}

TEST(Overload, ANodeThatHasHadNoPulseIsCalledRoundACutLink) {
  Scenario scenario = cluster_of(4);
  bool is_back = false;
  scenario.errands[0].submitted_at = 36s;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(2s, [=] {
      stage.cluster.machine(3).kill();
      for (std::size_t node = 0; node < 3; ++node) cut_link(stage, node, 3);
    });
    stage.world.after(4s, [=] { stage.cluster.start(3); });
    stage.world.after(20s, [=] {
      stage.world.fabric.mend_all();
      const std::size_t lead = stage.cluster.index_of(stage.onlooker.lead()).value();
      for (std::size_t node = 0; node < 3; ++node)
        if (node != lead) cut_link(stage, node, 3);
    });
    stage.world.after(35s, [&, stage] {
      is_back = std::ranges::none_of(stage.onlooker.view().members, [](const membership::Member& member) {
        return member.standing == membership::Standing::absent;
      });
    });
  }));
  EXPECT_TRUE(is_back);
}

TEST(Overload, NodesSoonFindAMendedBridge) {
  for (const std::size_t bridgehead : {5, 6, 7}) {
    Scenario scenario = cluster_of(8);
    scenario.errands[0].submitted_at = 30s;
    bool were_all_back = false;
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      const auto partition = [=](bool has_bridge) {
        stage.world.fabric.mend_all();
        for (std::size_t node = 0; node < 5; ++node)
          for (std::size_t other = 5; other < 8; ++other)
            if (!has_bridge || node != 4 || other != bridgehead) cut_link(stage, node, other);
      };
      stage.world.after(2s, [=] { partition(false); });
      stage.world.after(16s, [=] { partition(true); });
      for (Duration at = 17s; at < 26s; at += 250ms) {
        stage.world.after(at, [&, stage] {
          were_all_back |= std::ranges::count(stage.onlooker.view().members, membership::Standing::absent,
                                              &membership::Member::standing) == 0;
        });
      }
      stage.world.after(27s, [=] { stage.world.fabric.mend_all(); });
    }));
    EXPECT_TRUE(were_all_back) << bridgehead;
  }
}

TEST(Overload, LargeDefinitionsAreSentOnce) {
  constexpr int jobs = 6;
  constexpr std::size_t bytes = 3 * MiB;
  Scenario scenario = cluster_of(3);
  scenario.conditions.registry.latency = 400ms;
  scenario.conditions.network.latency = 2ms;
  scenario.errands.clear();
  for (int job = 0; job < jobs; ++job) {
    SampleJob sample = ensemble(1, job);
    sample.submission.job.physics.source = std::string(bytes, '.');
    scenario.errands.push_back({.job = std::move(sample), .submitted_at = 3s});
  }
  int sent = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    drop_frames(stage, [&](auto, auto, auto channel, ByteView frame) {
      sent += frame.size() > bytes && message_in<control::Request>(channel, frame) ? 1 : 0;
      return false;
    });
  }));
  EXPECT_EQ(sent, jobs);
}

// The first request is held up until its repeat has deleted the job, and the repeat's answer a little longer.
TEST(Overload, ADeleteThatIsOvertakenByItsRepeatSucceeds) {
  Scenario scenario = cluster_of(3);
  scenario.errands[0].aim = Scenario::Errand::Aim::erase;
  scenario.errands[0].regret_after = 2s;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    User& user = stage.users.front();
    const auto first = std::make_shared<std::optional<std::pair<std::size_t, Bytes>>>();
    drop_frames(stage, [=, &user](std::size_t from, std::size_t to, auto channel, ByteView frame) {
      const auto request =
          from == user.machine().number ? message_in<control::Request>(channel, frame) : std::nullopt;
      const auto* deletion = request ? std::get_if<control::ask::Delete>(&request->question) : nullptr;
      if (deletion == nullptr || (!deletion->repeated && *first)) return false;
      if (!deletion->repeated) return first->emplace(to, Bytes(frame.begin(), frame.end())), true;
      stage.cluster.machine(1).running()->disk.freeze(1s);
      stage.cluster.machine(2).running()->disk.freeze(1s);
      stage.world.after(300ms, [=, &user] {
        if (Process* process = user.machine().running())
          process->network.send((*first)->first + 1, channel, (*first)->second);
      });
      return false;
    });
  });
  EXPECT_SOUND(findings);
  EXPECT_TRUE(findings.marks.contains("a job was deleted"));
}

}  // namespace
}  // namespace tidewright::sim

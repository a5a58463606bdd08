// What must be on the drives before `submit` returns.
#include "control/keys.hpp"
#include "control/seed_pieces.hpp"
#include "sim/stories/story.hpp"
#include "store/paper_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::sim {
namespace {

// The second node files the deed at once, and is destroyed before the first has filed it.
TEST(Submission, ACopyThatWasGoneBeforeTheNextWasMadeDoesNotCount) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b"}), [](const Stage& stage) {
    const double factor =
        platform::seconds(300ms) / platform::seconds(stage.world.conditions.disk.sync_latency);
    stage.world.after(990ms, [=] { stage.cluster.machine(0).running()->disk.slow_down(factor); });
    stage.world.after(1100ms, [=] {
      EXPECT_EQ(stage.durability.all_on(0).size(), 0U);
      EXPECT_EQ(stage.durability.all_on(1).size(), 1U);
      stage.cluster.machine(1).lose_power();
      stage.durability.damage(1, [](Drive& drive) { drive.replace_with({}); });
    });
    stage.world.after(3s, [=] {
      stage.cluster.machine(0).running()->disk.slow_down(1);
      stage.cluster.start(1);
    });
  }));
}

// A full disk took only a deed's first page. The node cannot know that this is gone when it adds the second.
TEST(Submission, TheJudgeExcusesALostPageOnlyIfOneProcessHadBoth) {
  const Scenario scenario = plain_scenario({"a", "b"});
  for (const std::string first_page : {"destroyed", "never written", "destroyed before a restart"}) {
    tell(scenario, [&](const Stage& stage) {
      stage.world.after(500ms, [&, stage] {
        constexpr JobId id = 7;
        const std::string name = store::deed_name(id);
        const auto add_page = [&](store::Deed page) {
          store::Filed filed;
          const Bytes bytes = pages_to_add(std::move(page), filed, id, stage.cluster.settings(1).cluster_id);
          Drive& drive = stage.cluster.machine(1).drive;
          ASSERT_TRUE(drive.append(name, bytes) && drive.sync(name));
        };
        stage.durability.track(id, scenario.errands[0].job.submission.job);
        if (first_page != "never written") add_page({.definition = Bytes(1)});
        stage.durability.damage(1, [&](Drive& drive) { drive.remove(name); });
        if (first_page == "destroyed before a restart") stage.durability.on_death(1);
        add_page({.record = Bytes(1), .stamp = {store::Rank::open}});
        EXPECT_EQ(stage.durability.best_input_cover(id).drives, first_page == "destroyed" ? 1U : 0U);
        stage.cluster.machine(1).drive.remove(name);
      });
    });
  }
}

void expect_one_job_after_a_disk_hangs_for(Duration time) {
  const Findings findings = tell(plain_scenario({"a", "b"}), [=](const Stage& stage) {
    stage.world.after(990ms, [=] { stage.cluster.machine(1).running()->disk.freeze(time); });
  });
  EXPECT_SOUND(findings);
  EXPECT_FALSE(findings.marks.contains("a job was taken without its client knowing"));
}

TEST(Retry, ASubmitThatOnlyWaitsLeavesOneJob) { expect_one_job_after_a_disk_hangs_for(2s); }

TEST(Retry, ASubmitThatIsTriedAgainLeavesOneJob) { expect_one_job_after_a_disk_hangs_for(70s); }

// Most of them wait for longer than a client bears with a cluster that does nothing.
TEST(Retry, SubmitsWaitTheirTurnAtSlowDisks) {
  Scenario scenario = plain_scenario({"a", "b"});
  scenario.conditions.disk.sync_latency = 400ms;
  scenario.extra_time = 10min;
  scenario.errands.clear();
  for (int number = 0; number < 60; ++number) {
    scenario.errands.push_back({.job = sample_job(fmt::format("name = 'j{}'", number) + R"(
        field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
        time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
        particles.count = 1
        physics.name = "rk4")"),
                                .submitted_at = 5s});
  }
  const Findings findings = tell(scenario, {});
  EXPECT_SOUND(findings);
  EXPECT_FALSE(findings.marks.contains("a submission was tried again"));
}

SampleJob tiny_job_with_seeds() {
  return listed_sample_job(Dice(1), R"(
      particles.count = 2
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
      physics.name = "rk4")");
}

Scenario with_a_seed_file_on(std::size_t nodes) {
  Scenario scenario = plain_scenario(std::vector<std::string>(nodes, "a"));
  scenario.errands[0].job = listed_sample_job(Dice(1), scenario.errands[0].job.submission.job.text);
  return scenario;
}

TEST(Submission, SeedsThatAreDamagedOnTheirWayToBothDisksAreWrittenAgain) {
  Scenario scenario = with_a_seed_file_on(2);
  scenario.conditions.disk.sync_latency = 100ms;
  std::set<std::size_t> harmed;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const auto harm = [&harmed, stage](std::size_t node) {
      for (const auto& [name, file] : Drive::Files(stage.cluster.machine(node).drive.files())) {
        if (!name.ends_with(".seeds") || file.bytes.size() < 200 || !harmed.insert(node).second) continue;
        EXPECT_EQ(file.synced_bytes, 0U);
        Bytes bytes = file.bytes;
        bytes[bytes.size() / 2] ^= std::byte{1};
        stage.durability.damage(node, [&, &name = name](Drive& drive) {
          drive.remove(name);
          EXPECT_TRUE(drive.append(name, bytes));
        });
      }
    };
    for (Duration at = 1s; at < 3s; at += 10ms)
      for (const std::size_t node : {0, 1}) stage.world.after(at, [=] { harm(node); });
  }));
  EXPECT_EQ(harmed.size(), 2U);
}

// The coordinator and one more are cut off, and the job comes before the others take the lead.
TEST(Submission, SeedsAreNotLeftWithASideThatIsAboutToLoseTheLead) {
  for (Duration delay = 0s; delay < 3s; delay += 250ms) {
    Scenario scenario = with_a_seed_file_on(6);
    if (delay % 500ms > 0s)
      scenario.errands[0].job = tiny_job_with_seeds();  // which they could finish in time
    scenario.errands[0].submitted_at = 3s + delay;
    Scenario::Errand& late =
        scenario.errands.emplace_back(Scenario::Errand{tiny_job_with_seeds(), 30s});  // keeps the trial going
    late.job.submission.job.name = "late";
    const Findings findings = tell(scenario, [](const Stage& stage) {
      for (std::size_t one = 0; one < 6; ++one) {
        for (std::size_t other = 0; other < 6; ++other) {
          if ((one < 2) == (other < 2)) continue;
          const std::size_t from = stage.cluster.machine(one).number,
                            to = stage.cluster.machine(other).number;
          stage.world.after(3s, [=] { stage.world.fabric.cut(from, to); });
          // Too late for the job, but they must erase what was withdrawn.
          stage.world.after(185s, [=] {
            if (stage.onlooker.jobs().size() > 2) stage.world.fabric.mend(from, to);
          });
        }
      }
    });
    EXPECT_SOUND(findings) << delay / 1ms;
  }
}

// The third node gets no seeds for forty seconds, and the job is done long before that.
TEST(Submission, AJobThatIsDoneAlreadyStillAwaitsItsSeeds) {
  Scenario scenario = plain_scenario({"a", "b", "c"});
  scenario.errands[0].job = tiny_job_with_seeds();
  scenario.errands[0].job.submission.job.copies = 3;
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    drop_frames(stage, [stage](auto, auto, platform::Channel channel, ByteView frame) {
      if (channel == platform::Channel::control || stage.onlooker.jobs().empty() || stage.world.now() > 40s)
        return false;
      const JobId seeds = store::seeds_id(stage.onlooker.jobs().begin()->first);
      return !std::ranges::search(frame, bytes_of(seeds)).empty();
    });
  }));
}

TEST(Submission, SeedsThatAreCutOffLaterReachTheSideThatLeads) {
  Scenario scenario = with_a_seed_file_on(7);
  for (std::size_t node = 2; node < 7; ++node) scenario.nodes[node].starts_at = 3s;
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.cluster.idlers = {0, 1};  // as if it were a long job
    stage.world.after(60s, [=] { stage.cluster.idlers.clear(); });
    for (std::size_t node = 2; node < 7; ++node)
      for (const std::size_t holder : {0, 1}) cut_link(stage, node, holder);
  }));
}

TEST(Submission, SeveralPiecesCrossAPartitionThoughTheCoordinatorChangesMidway) {
  Scenario scenario = plain_scenario(std::vector<std::string>(7, "a"));
  scenario.errands[0].job = listed_sample_job(Dice(1), R"(
      particles.count = 60000
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 1, step = 0.5, record_every = 1}
      physics.name = "rk4")");
  ASSERT_GE(control::seed_pieces_of(scenario.errands[0].job.submission.job), 3U);
  scenario.costs.step_ns = 1e4;
  for (std::size_t node = 2; node < 7; ++node) scenario.nodes[node].starts_at = 3s;
  bool has_changed = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.cluster.idlers = {0, 1};
    stage.world.after(60s, [=] { stage.cluster.idlers.clear(); });
    for (std::size_t node = 2; node < 7; ++node)
      for (const std::size_t holder : {0, 1}) cut_link(stage, node, holder);
    const auto restart_if_a_piece_waits = [&has_changed, stage] {
      if (stage.world.registry.peek(control::keys::seeds_sent).empty() || std::exchange(has_changed, true))
        return;
      for (std::size_t node = 2; node < 7; ++node) {
        stage.cluster.machine(node).kill();
        stage.cluster.start(node);
      }
    };
    for (Duration at = 4s; at < 60s; at += 50ms) stage.world.after(at, restart_if_a_piece_waits);
  }));
  EXPECT_TRUE(has_changed);
}

// The third round has four pieces under way.
TEST(Submission, PiecesThatGoTogetherOutlastALostFrameAndALostCoordinator) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d"});
  scenario.errands[0].job = listed_sample_job(Dice(1), R"(
      particles.count = 140000
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 0.5, step = 0.5, record_every = 0.5}
      physics.name = "rk4")");
  ASSERT_GE(control::seed_pieces_of(scenario.errands[0].job.submission.job), 7U);
  scenario.costs.step_ns = 1e4;
  for (const bool loses_power : {false, true}) {
    std::vector<Duration> sent_at;
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      drop_frames(stage, [&, stage](auto, auto, platform::Channel channel, ByteView frame) {
        if (channel != platform::Channel::control || frame.size() < control::seed_piece_bytes / 2)
          return false;
        sent_at.push_back(stage.world.now());
        if (sent_at.size() != 6) return false;
        if (loses_power) stage.world.after(1ms, [=] { stage.cluster.machine(0).lose_power(); });
        return true;
      });
    }));
    ASSERT_GE(sent_at.size(), 8U);
    EXPECT_LT(sent_at[6] - sent_at[3], scenario.conditions.disk.sync_latency);
  }
}

TEST(Submission, AMinorityThatIsLeftToLeadTakesSeeds) {
  Scenario scenario = with_a_seed_file_on(6);
  scenario.errands[0].submitted_at = 4s;
  const Findings findings = tell(scenario, [](const Stage& stage) {
    stage.world.after(3s, [=] {
      for (std::size_t node = 2; node < 6; ++node) stage.cluster.machine(node).lose_power();
    });
  });
  EXPECT_SOUND(findings);
  EXPECT_FALSE(findings.marks.contains("a submission was tried again"));
}

}  // namespace
}  // namespace tidewright::sim

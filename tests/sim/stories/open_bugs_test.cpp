// The disabled stories show open bugs: tests/system/test_stalling_seeds.py runs them, and expects them to
// fail. The others are the same stories without the trigger.
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

// All but the last two nodes have full disks and cannot hear those two. The job comes only afterwards, since
// an idle cluster is quick to simulate.
void expect_a_turn_for_the_last_two_of(std::size_t nodes) {
  std::vector<std::string> hosts;
  for (std::size_t node = 0; node < nodes; ++node) hosts.push_back(fmt::format("h{}", node));
  Scenario scenario = plain_scenario(hosts);
  for (std::size_t node = 1; node < nodes; ++node) scenario.nodes[node].starts_at = 20ms;
  scenario.costs = plain_scenario({"a", "b"}).costs;
  scenario.errands[0].submitted_at = 125s;
  bool have_led = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(1s, [=] {
      for (std::size_t node = 0; node < nodes - 2; ++node) {
        Machine& machine = stage.cluster.machine(node);
        machine.drive.capacity_bytes = 0;
        stage.world.after(120s, [&machine] { machine.drive.capacity_bytes = GiB; });
        // Node 10 hears nobody. It is a third side, which takes the lead now and then.
        for (std::size_t other = node == 10 ? 0 : nodes - 2; other < nodes; ++other) {
          if (other == node) continue;
          const std::size_t from = stage.cluster.machine(other).number, to = machine.number;
          stage.world.fabric.cut(from, to);
          stage.world.after(120s, [=] { stage.world.fabric.mend(from, to); });
        }
      }
    });
    for (Duration at = 1s; at < 120s; at += 1s) {
      stage.world.after(at, [=, &have_led] {
        have_led |= stage.cluster.index_of(stage.onlooker.lead()).value_or(0) >= nodes - 2;
      });
    }
  }));
  EXPECT_TRUE(have_led);
}

TEST(Minority, TheOnlySideWithRoomGetsATurn) { expect_a_turn_for_the_last_two_of(14); }

TEST(Minority, DISABLED_TheOnlySideWithRoomGetsATurnInALargeCluster) {
  expect_a_turn_for_the_last_two_of(70);
}

void expect_one_job_after_a_disk_hangs_for(Duration time) {
  const Findings findings = tell(plain_scenario({"a", "b"}), [=](const Stage& stage) {
    stage.world.after(990ms, [=] { stage.cluster.machine(1).running()->disk.freeze(time); });
  });
  EXPECT_SOUND(findings);
  EXPECT_FALSE(findings.marks.contains("a job was taken without its client knowing"));
}

TEST(Retry, ASubmitThatOnlyWaitsLeavesOneJob) { expect_one_job_after_a_disk_hangs_for(2s); }

TEST(Retry, DISABLED_ASubmitThatIsTriedAgainLeavesOneJob) { expect_one_job_after_a_disk_hangs_for(70s); }

}  // namespace
}  // namespace tidewright::sim

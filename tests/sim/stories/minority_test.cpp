// Each side of a partition that never heals gets a turn to lead.
#include "base/wire.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

std::uint32_t strength(const Stage& stage) {
  const auto vigil = stage.world.registry.peek(control::keys::vigil);
  return wire::decode<control::Vigil>(vigil.at(0).value).value().side.writable;
}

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

TEST(Minority, TheOnlySideWithRoomGetsATurnInALargeCluster) { expect_a_turn_for_the_last_two_of(70); }

// The larger side has room on only one of its two hosts, and a second host is always waited for.
TEST(Minority, AMajorityThatCannotStoreGivesWay) {
  Scenario scenario = plain_scenario({"a", "a", "a", "a", "b", "c", "d"});
  EXPECT_SOUND(tell(scenario, [](const Stage& stage) {
    stage.world.after(1500ms, [=] {
      stage.cluster.machine(4).drive.capacity_bytes = 0;
      for (std::size_t node = 0; node < 5; ++node)
        for (const std::size_t other : {5, 6}) cut_link(stage, node, other);
    });
  }));
}

TEST(Minority, ALoneNodeTakesNoTurnFromAMajorityThatCannotStore) {
  Scenario scenario = plain_scenario({"a", "a", "a", "a", "b", "c"});
  scenario.errands[0].submitted_at = 160s;
  bool has_led = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(1500ms, [=] {
      stage.cluster.machine(4).drive.capacity_bytes = 0;
      for (std::size_t node = 0; node < 5; ++node) cut_link(stage, node, 5);
    });
    for (Duration at = 25s; at < 150s; at += 1s)
      stage.world.after(at,
                        [=, &has_led] { has_led |= stage.cluster.index_of(stage.onlooker.lead()) == 5U; });
    stage.world.after(150s, [=] {
      stage.cluster.machine(4).drive.capacity_bytes = GiB;
      stage.world.fabric.mend_all();
    });
  }));
  EXPECT_FALSE(has_led);
}

// Or they would outvote two nodes beyond a partition that have room.
TEST(Minority, DisksThatSeemSoundOnlyByMomentsGiveNoStrength) {
  Scenario scenario = plain_scenario(std::vector<std::string>(12, "a"));
  scenario.errands[0].submitted_at = 70s;
  std::uint32_t strength_max = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    for (std::size_t node = 1; node < stage.cluster.size(); ++node) {
      Drive& drive = stage.cluster.machine(node).drive;
      for (Duration at = 1s + 300ms * node; at < 60s; at += 4s) {
        stage.world.after(at, [&drive] { drive.capacity_bytes = 0; });
        stage.world.after(at + 3s, [&drive] { drive.capacity_bytes = GiB; });
      }
    }
    for (Duration at = 30s; at < 60s; at += 200ms)
      stage.world.after(at, [=, &strength_max] { strength_max = std::max(strength_max, strength(stage)); });
  }));
  EXPECT_EQ(strength_max, 1U);
}

// The last node misses the first pulses of its neighbour's turn, and so cannot read the later ones.
TEST(Minority, ANodeThatIsCalledByAnUnknownCoordinatorAnswers) {
  constexpr std::size_t nodes = 40;
  Scenario scenario = plain_scenario(std::vector<std::string>(nodes, "a"));
  scenario.costs = plain_scenario({"a", "b"}).costs;
  scenario.errands[0].submitted_at = 60s;
  std::optional<Duration> turn_at, joined_at;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    const std::size_t last = stage.cluster.machine(nodes - 1).number;
    drop_frames(stage, [&, stage, last](std::size_t from, std::size_t to, auto, auto) {
      const Duration now = stage.world.now();
      if (now < 3s || now > 55s || from == to || std::max(from, to) > last) return false;
      if (stage.cluster.index_of(stage.onlooker.lead()) >= nodes - 2) {
        turn_at = turn_at.value_or(now);
        if (strength(stage) == 2 && now > *turn_at + 3s) joined_at = joined_at.value_or(now);
      }
      return std::min(from, to) < last - 1 || !turn_at || now < *turn_at + 3s;
    });
    stage.world.after(3s, [=] {
      for (std::size_t node = 0; node < nodes; ++node)
        if (node != nodes - 2) stage.world.registry.cut_off.insert(stage.cluster.machine(node).number);
    });
    stage.world.after(55s, [=] { stage.world.registry.cut_off.clear(); });
  }));
  EXPECT_LT((joined_at.value_or(1h) - turn_at.value()) / 1ms, 8000);
}

}  // namespace
}  // namespace tidewright::sim

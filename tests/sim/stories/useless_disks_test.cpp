// Zones and hosts whose nodes live, while none of their disks takes anything.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;

enum class Harm { full, at_its_quota, failing, hung };
constexpr Duration hang_time = 150s;

void harm(const Operator& it, const Indices& nodes, Harm how) {
  for (const std::size_t node : nodes) {
    Machine& machine = it.stage.cluster.machine(node);
    if (how == Harm::full) machine.drive.capacity_bytes = 0;
    if (how == Harm::at_its_quota) machine.drive.capacity_bytes = machine.drive.used_bytes() + 64;
    machine.drive.hides_fullness = how == Harm::at_its_quota;
    if (how == Harm::failing) machine.drive.sync_failure_chance = 1;
    if (how == Harm::hung) machine.running()->disk.freeze(hang_time);
  }
}

void mend(const Operator& it, const Indices& nodes) {
  for (const std::size_t node : nodes) {
    Drive& drive = it.stage.cluster.machine(node).drive;
    drive.capacity_bytes = 1024 * GiB;
    drive.sync_failure_chance = 0;
  }
}

Durability::Cover cover(const Operator& it) { return it.stage.durability.cover(it.id); }

TEST(UselessDisks, ThreeCopiesLieInTwoZonesUntilTheThirdRecovers) {
  for (const Harm how : {Harm::full, Harm::at_its_quota, Harm::failing, Harm::hung}) {
    SCOPED_TRACE(static_cast<int>(how));
    const Duration extra = how == Harm::hung ? hang_time : 0s;
    const auto script = [&](Operator& it) {
      harm(it, {2, 5}, how);
      ASSERT_TRUE(it.await_done(30s + extra / 2));
      EXPECT_EQ(cover(it).drives, 3);
      EXPECT_EQ(cover(it).hosts, 3);
      EXPECT_EQ(cover(it).zones, 2);
      mend(it, {5});
      EXPECT_TRUE(it.await([&] { return sleep(it.client, 1s), cover(it).zones == 3; }, 30s + extra));
      EXPECT_TRUE(it.await_health());
      mend(it, {2});
    };
    Scenario scenario = in_zones(6, 3, 3);
    scenario.extra_time = extra;
    operate(std::move(scenario), script, 100s + extra);
  }
}

TEST(UselessDisks, TheJobStaysDoneUnderANewCoordinatorWhichSpreadsItLater) {
  operate(in_zones(6, 3, 3), [](Operator& it) {
    harm(it, {2, 5}, Harm::full);
    ASSERT_TRUE(it.await_done());
    const std::size_t coordinator = it.coordinator();
    it.stage.cluster.machine(coordinator).kill();
    it.stage.cluster.start(coordinator);
    ASSERT_TRUE(it.await([&] {
      const auto cluster = it.client.cluster_status();
      const auto warnings = cluster.map(control::Health::of).value_or(control::Health()).warnings;
      return warnings.size() == 1 && warnings[0].starts_with("a third zone") && cluster->trouble.empty();
    }));
    EXPECT_EQ(it.client.status(it.id)->state, JobState::done);
    EXPECT_EQ(client::Results::open(it.client, it.id)->verify()->chunks_without_third, 0);
    mend(it, {2, 5});
    EXPECT_TRUE(it.await([&] { return sleep(it.client, 1s), cover(it).zones == 3; }));
    EXPECT_TRUE(it.await_health());
  });
}

TEST(UselessDisks, AZoneIsWaitedForIfOneOfItsDisksWorks) {
  operate(in_zones(6, 3, 3), [](Operator& it) {
    harm(it, {2}, Harm::full);
    it.stage.cluster.machine(5).running()->disk.freeze(15s);
    ASSERT_TRUE(it.await_done());
    EXPECT_EQ(cover(it).zones, 3);
    mend(it, {2});
  });
}

TEST(UselessDisks, AThirdDiskAndASecondZoneAreWaitedFor) {
  for (const std::uint32_t copies : {2, 3}) {
    operate(in_zones(3, copies, copies), [copies](Operator& it) {
      harm(it, {1}, Harm::full);
      EXPECT_FALSE(it.await_done(40s));
      EXPECT_NE(it.client.status(it.id)->reason, "");
      mend(it, {1});
      ASSERT_TRUE(it.await_done());
      EXPECT_EQ(cover(it).zones, copies);
    });
  }
}

}  // namespace
}  // namespace tidewright::sim

// The simulator's findings are worth only as much as its world keeps the platform's contracts.
#include "sim/world/world.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewright::sim {
namespace {

using platform::Channel;

struct Inbox : platform::Network::Receiver {
  explicit Inbox(Process& process) { process.network.listen(Channel::control, *this); }
  void on_frame(platform::Peer from, ByteView frame) override {
    senders.push_back(from);
    sizes.push_back(frame.size());
  }
  void on_broken(platform::Peer) override { ++breaks; }

  std::vector<platform::Peer> senders;
  std::vector<std::size_t> sizes;
  int breaks = 0;
};

struct TwoProcesses : testing::Test {
  bool send(std::size_t size) { return a.network.send(a.network.peer("b:1"), Channel::control, Bytes(size)); }
  void write(const std::string& name, std::size_t size) {
    a.disk.append(name, SharedView(Bytes(size, std::byte{1})), [](Result<>) {});
  }
  Result<> sync(const std::string& name) {
    std::optional<Result<>> result;
    a.disk.sync(name, [&](Result<> answer) { result = answer; });
    world.run_for(1s);
    return result.value();
  }

  World world{1};
  Machine& machine_a = world.add_machine("a:1");
  Machine& machine_b = world.add_machine("b:1");
  Process& a = machine_a.start();
  Process& b = machine_b.start();
  Inbox at_a{a}, at_b{b};
};

TEST_F(TwoProcesses, FramesKeepTheirOrderAndNameTheirSender) {
  for (std::size_t size : {3, 1, 2}) send(size);
  EXPECT_TRUE(at_b.sizes.empty());
  world.run_for(1s);
  EXPECT_EQ(at_b.sizes, (std::vector<std::size_t>{3, 1, 2}));
  EXPECT_EQ(at_b.senders[0], b.network.peer("a:1"));
}

TEST_F(TwoProcesses, AShortCutDelaysFramesAndALongOneLosesThem) {
  world.fabric.cut(machine_a.number, machine_b.number);
  send(1);
  b.network.send(b.network.peer("a:1"), Channel::control, Bytes(7));
  world.run_for(500ms);
  EXPECT_TRUE(at_b.sizes.empty());
  EXPECT_EQ(at_a.sizes.size(), 1u);
  world.fabric.mend(machine_a.number, machine_b.number);
  world.run_for(5s);
  EXPECT_EQ(at_b.sizes.size(), 1u);

  world.fabric.cut(machine_a.number, machine_b.number);
  send(2);
  world.run_for(60s);
  world.fabric.mend_all();
  world.run_for(60s);
  EXPECT_EQ(at_b.sizes.size(), 1u);
  EXPECT_EQ(at_a.breaks, 1);
}

TEST_F(TwoProcesses, ADeadProcessRefusesAndAMachineWithNoPowerIsSilent) {
  machine_b.kill();
  send(1);
  world.run_for(10ms);
  EXPECT_EQ(at_a.breaks, 1);
  EXPECT_FALSE(send(1));

  machine_b.lose_power();
  world.run_for(1s);
  EXPECT_TRUE(send(1));
  world.run_for(500ms);
  EXPECT_EQ(at_a.breaks, 1);
}

TEST_F(TwoProcesses, APausedPeerFillsTheQueueAndThenDrainsIt) {
  world.conditions.network.queue_bytes_max = MiB;
  b.loop.pause();
  std::size_t accepted = 0;
  while (send(64 * KiB)) ++accepted;
  world.run_for(30s);
  EXPECT_EQ(a.network.queued_bytes(a.network.peer("b:1")), MiB);
  b.loop.resume();
  world.run_for(1s);
  EXPECT_EQ(at_b.sizes.size(), accepted);
  EXPECT_EQ(a.network.queued_bytes(a.network.peer("b:1")), 0u);
}

TEST_F(TwoProcesses, AFullQueueToAMachineThatLosesPowerEndsInAReset) {
  world.conditions.network.queue_bytes_max = MiB;
  b.loop.pause();
  while (send(64 * KiB)) {
  }
  world.run_for(1s);
  machine_b.lose_power();
  world.run_for(500ms);
  EXPECT_EQ(at_a.breaks, 0);
  world.run_for(30s);
  EXPECT_EQ(at_a.breaks, 1);
  EXPECT_TRUE(send(1));
}

TEST_F(TwoProcesses, AClientsNewConnectionHasANewNumber) {
  Process& client = world.add_machine("client").start_client();
  for (int connection = 0; connection < 2; ++connection) {
    client.network.send(client.network.peer("b:1"), Channel::control, Bytes(1));
    world.run_for(1s);
    client.network.reset_connections();
  }
  ASSERT_EQ(at_b.senders.size(), 2u);
  EXPECT_NE(at_b.senders[0], at_b.senders[1]);
  EXPECT_FALSE(b.network.send(at_b.senders[0], Channel::control, Bytes(1)));
}

TEST_F(TwoProcesses, NoCallbackFollowsAKill) {
  const auto alarm = a.clock.alarm([] { FAIL(); });
  alarm->set(1ms);
  a.disk.list([](auto) { FAIL(); });
  a.disk.sync("log", [](auto) { FAIL(); });
  a.registry.commit({.put = {{"key", Bytes(1)}}}, [](auto) { FAIL(); });
  a.platform().background.run([] {}, [] { FAIL(); });
  b.network.send(b.network.peer("a:1"), Channel::control, Bytes(1));
  machine_a.kill();
  world.run_for(10s);
  EXPECT_TRUE(at_a.sizes.empty());
  EXPECT_EQ(world.registry.peek("key").size(), 1u);
}

TEST_F(TwoProcesses, ALeapRingsTheAlarmsThatItPasses) {
  int rings = 0;
  const auto alarm = a.clock.alarm([&] { ++rings; });
  alarm->set(1h);
  a.clock.leap(2h);
  world.run_for(1ms);
  EXPECT_EQ(rings, 1);
  world.run_for(2h);
  EXPECT_EQ(rings, 1);
}

TEST_F(TwoProcesses, CallbacksWaitForTheOnlyThread) {
  b.loop.slow_down(10);
  b.loop.occupy_thread(10ms, [](Duration took) { EXPECT_EQ(took, 100ms); });
  send(1);
  world.run_for(99ms);
  EXPECT_TRUE(at_b.sizes.empty());
  world.run_for(2ms);
  EXPECT_EQ(at_b.sizes.size(), 1u);
}

TEST_F(TwoProcesses, AFailedSyncLosesBytesThatCanStillBeRead) {
  write("log", 10);
  machine_a.drive.sync_failure_chance = 1;
  EXPECT_FALSE(sync("log"));
  machine_a.drive.sync_failure_chance = 0;
  write("log", 10);
  EXPECT_TRUE(sync("log"));
  EXPECT_EQ(machine_a.drive.files().at("log").bytes, Bytes(20, std::byte{1}));
  machine_a.lose_power();
  const Bytes& left = machine_a.drive.files().at("log").bytes;
  EXPECT_EQ(left.at(9), std::byte{0});
  EXPECT_EQ(left.at(10), std::byte{1});
}

TEST_F(TwoProcesses, ASyncFailsOnceIfTheFileWasCutShort) {
  write("log", 10);
  EXPECT_TRUE(sync("log"));
  ASSERT_TRUE(machine_a.drive.tear_a_file());
  write("log", 10);
  EXPECT_FALSE(sync("log"));
  EXPECT_TRUE(sync("log"));
}

TEST(Drive, AFailedSyncSpoilsNothingThatIsWrittenAfterATear) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Drive drive{Dice(seed)};
    const Bytes ones(100, std::byte{1}), twos(300, std::byte{2});
    drive.sync_failure_chance = 1;
    for (int part = 0; part < 2; ++part) ASSERT_TRUE(drive.append("log", ones) && !drive.sync("log"));
    drive.sync_failure_chance = 0;
    ASSERT_TRUE(drive.tear_a_file());
    Bytes expected(drive.used_bytes(), std::byte{0});
    append(expected, twos);
    ASSERT_TRUE(drive.append("log", twos) && drive.sync("log"));
    EXPECT_EQ(drive.files().at("log").durable(), expected);
    drive.lose_power();
    EXPECT_EQ(drive.files().at("log").bytes, expected);
  }
}

TEST(Drive, PowerLossKeepsWhatWasSyncedAndHarmsTheRestInEveryWay) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Drive drive{Dice(seed)};
    const Bytes ones(2000, std::byte{1});
    ASSERT_TRUE(drive.append("log", ones) && drive.sync("log") && drive.append("log", ones));
    ASSERT_TRUE(drive.append("new", ones));
    drive.lose_power();
    const Bytes& left = drive.files().at("log").bytes;
    ASSERT_TRUE(left.size() >= ones.size() && std::equal(ones.begin(), ones.end(), left.begin()));
    if (std::ranges::count(left, std::byte{0}) > 0) seen.insert("holed");
    if (left.size() < 2 * ones.size()) seen.insert(left.size() == ones.size() ? "dropped" : "torn");
    if (!drive.files().contains("new")) seen.insert("unnamed");
  }
  EXPECT_EQ(seen.size(), 4u);
}

TEST_F(TwoProcesses, SomeFailedCommitsTakeEffect) {
  world.conditions.registry.error_chance = 1;
  for (int key = 0; key < 50; ++key) {
    a.registry.commit({.put = {{std::to_string(key), Bytes(1)}}}, [](auto result) { EXPECT_FALSE(result); });
  }
  world.run_for(60s);
  EXPECT_GT(world.registry.peek("").size(), 0u);
  EXPECT_LT(world.registry.peek("").size(), 50u);
}

TEST_F(TwoProcesses, OnlyOneOfTwoRacingSwapsWins) {
  int winners = 0;
  for (Process* process : {&a, &b}) {
    process->registry.commit({.expect = {{"key", 0}}, .put = {{"key", Bytes(1)}}},
                             [&](auto revision) { winners += revision.value() != 0; });
  }
  world.run_for(1s);
  EXPECT_EQ(winners, 1);
}

}  // namespace
}  // namespace tidewright::sim

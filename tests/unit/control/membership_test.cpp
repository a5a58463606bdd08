// Failure detection and election, on virtual time.
#include "control/election.hpp"
#include "control/keys.hpp"
#include "control/route.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

using membership::Standing;

void expect_no_view_change(Cluster& cluster, Duration period) {
  const std::uint64_t version = cluster.view().version;
  cluster.world.run_for(period);
  EXPECT_EQ(cluster.view().version, version);
}

TEST(Membership, AThousandNodesJoinInOrderAtOnceAndThenSayLittle) {
  Cluster cluster(1000);
  for (NodeId node = 0; node < 1000; ++node) {
    EXPECT_EQ(cluster.nodes[node].tracer->self, node);
    EXPECT_LE(cluster.nodes[node].tracer->views, 3);
  }
  cluster.world.run_for(2s);
  const auto frames = [&](const Cluster::Node& node) {
    const auto& traffic = node.process().network.traffic();
    return traffic.frames_sent[0] + traffic.frames_received[0];
  };
  std::vector<std::uint64_t> before;
  for (const auto& node : cluster.nodes) before.push_back(frames(node));
  const auto gets = cluster.world.registry.load().gets;
  expect_no_view_change(cluster, 10s);
  for (NodeId node = 0; node < 1000; ++node) {
    EXPECT_LE(frames(cluster.nodes[node]) - before[node], 10 * 5 * 32U);
    EXPECT_LE(cluster.nodes[node].process().network.connections_used_since(0s), 70U);
  }
  EXPECT_LE(cluster.world.registry.load().gets - gets, 50U);

  const NodeId coordinator = cluster.view().coordinator;
  cluster.nodes[coordinator].machine->lose_power();
  EXPECT_TRUE(cluster.await([&] { return cluster.view().coordinator != coordinator; }, 5s));
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.present(), 999U);
  EXPECT_LE(cluster.world.registry.load().gets - gets, 500U);
}

TEST(Membership, AnyKilledNodeIsSoonAbsentAndKeepsItsIdWhenItReturns) {
  for (std::size_t nth = 0; nth < 8; ++nth) {
    Cluster cluster(9, nth);
    cluster.world.run_for(1s);
    const NodeId victim = cluster.other(nth);
    const std::uint64_t incarnation = cluster.view().members[victim].incarnation;
    cluster.nodes[victim].machine->kill();
    EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, 300ms)) << victim;
    expect_no_view_change(cluster, 3s);
    cluster.start(victim);
    EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 1s));
    EXPECT_EQ(cluster.nodes[victim].tracer->self, victim);
    EXPECT_NE(cluster.view().members[victim].incarnation, incarnation);
  }
}

TEST(Membership, APausedGathererIsAbsentButItsGroupIsNot) {
  Cluster cluster(32);
  cluster.world.run_for(1s);
  const NodeId gatherer = relays_of_group(cluster.view(), 2)[0];
  cluster.nodes[gatherer].process().loop.pause();
  EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(gatherer); }, 1300ms));
  EXPECT_EQ(cluster.present(), 31U);
  expect_no_view_change(cluster, 30s);
  cluster.nodes[gatherer].process().loop.resume();
  EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 1s));
  expect_no_view_change(cluster, 5s);
}

// The busy loops stretch the limit of silence by over half a second, but not that for a node with witnesses.
TEST(Membership, ASilentNodeIsAbsentSoonerIfThoseWhoWorkWithItCannotReachIt) {
  for (const std::size_t witnesses : {1, 2}) {
    Cluster cluster(32);
    cluster.submit(1, 1, 2000);
    const NodeId victim = cluster.other(15);
    const auto work_for = [&](int turns) {
      for (int turn = 0; turn < turns; ++turn) {
        for (std::size_t nth = 1; nth < witnesses; ++nth) {
          platform::Overlay& network = cluster.nodes[cluster.other(26 + nth)].process().overlay();
          network.check(network.peer(cluster.nodes[victim].machine->address));
        }
        for (NodeId node = 0; node < 32; ++node) {
          if (node == victim || turn % 2 == 1) continue;
          cluster.nodes[node].tracer->worked += 100ms;
          cluster.nodes[node].process().loop.pause();
        }
        cluster.world.run_for(100ms);
        for (NodeId node = 0; node < 32; ++node)
          if (node != victim) cluster.nodes[node].process().loop.resume();
      }
    };
    work_for(20);
    ASSERT_TRUE(cluster.is_whole());
    cluster.nodes[victim].process().loop.pause();
    work_for(12);
    EXPECT_EQ(cluster.view().alive(victim), witnesses == 1);  // the first is its gatherer
    work_for(10);
    EXPECT_EQ(cluster.present(), 31U);
  }
}

TEST(Membership, AMachineThatPausesWithAGathererTakesNoOtherNodeWithIt) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Cluster cluster(256, seed, 8);
    cluster.world.run_for(2s);
    const NodeId first = cluster.view().coordinator / 16 == 5 ? 96 : 80;
    for (NodeId node = first; node < first + 8; ++node) cluster.nodes[node].process().loop.pause();
    const auto blames_a_neighbour = [&] {
      for (NodeId node = first + 8; node < first + 16; ++node)
        if (!cluster.view().alive(node)) return true;
      return false;
    };
    EXPECT_FALSE(cluster.await(blames_a_neighbour, 2s));
    EXPECT_EQ(cluster.present(), 248U);
    EXPECT_FALSE(cluster.await(blames_a_neighbour, 5s));
  }
}

TEST(Membership, OneCutLinkLosesNobody) {
  for (const bool above_the_gatherer : {false, true}) {
    Cluster cluster(32);
    cluster.world.run_for(1s);
    const NodeId gatherer = relays_of_group(cluster.view(), 2)[0];
    cluster.cut(gatherer, above_the_gatherer ? cluster.view().coordinator : gatherer + 3);
    expect_no_view_change(cluster, 60s);
  }
}

enum class Cut { both_ways, deaf, mute, with_coordinator, from_coordinator };

// Three nodes are cut from two thirds of the cluster. The rest can reach both sides.
void cut_a_few_from_most(Cluster& cluster, Cut cut, std::uint64_t seed) {
  std::vector<NodeId> others;
  for (std::size_t nth = 0; nth + 1 < cluster.nodes.size(); ++nth) others.push_back(cluster.other(nth));
  std::ranges::shuffle(others, std::mt19937_64(seed));
  std::vector<NodeId> few(others.begin(), others.begin() + 3);
  std::vector<NodeId> most(others.end() - std::ssize(cluster.nodes) * 2 / 3, others.end());
  if (cut == Cut::with_coordinator) few.push_back(cluster.view().coordinator);
  if (cut == Cut::from_coordinator) most.push_back(cluster.view().coordinator);
  for (const NodeId one : few) {
    for (const NodeId other : most) {
      if (cut != Cut::deaf) cluster.cut_one_way(one, other);
      if (cut != Cut::mute) cluster.cut_one_way(other, one);
    }
  }
}

TEST(Membership, TheViewSettlesUnderALastingCutBetweenAFewNodesAndMost) {
  for (const Cut cut : {Cut::both_ways, Cut::deaf, Cut::mute, Cut::with_coordinator, Cut::from_coordinator}) {
    SCOPED_TRACE(static_cast<int>(cut));
    Cluster cluster(72);
    cluster.submit(1, 72, 2);
    ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
    cut_a_few_from_most(cluster, cut, 1);
    cluster.world.run_for(1min);
    expect_no_view_change(cluster, 2min);
    EXPECT_GE(cluster.present(), 68U);
    EXPECT_EQ(cluster.status(1).state, JobState::done);
  }
}

TEST(Membership, ANodeReturnsToItsGathererOnceACutIsMended) {
  Cluster cluster(32);
  const NodeId gatherer = relays_of_group(cluster.view(), 2)[0], node = gatherer + 3;
  cluster.cut(gatherer, node);
  cluster.world.run_for(10min);
  cluster.world.fabric.mend_all();
  cluster.world.run_for(5min);
  std::set<std::size_t> addressees;
  cluster.world.fabric.tap = [&](std::size_t from, std::size_t to, platform::Channel, Bytes&) {
    if (from == cluster.nodes[node].machine->number) addressees.insert(to);
    return true;
  };
  cluster.world.run_for(5s);
  EXPECT_EQ(addressees, std::set{cluster.nodes[gatherer].machine->number});
}

TEST(Membership, ALeapOfTheCoordinatorsClockOrAPauseOfEveryoneAccusesNobody) {
  Cluster cluster(16);
  cluster.world.run_for(1s);
  cluster.nodes[cluster.view().coordinator].process().clock.leap(1h);
  expect_no_view_change(cluster, 5s);
  for (auto& node : cluster.nodes) node.process().loop.pause();
  cluster.world.run_for(30s);
  for (auto& node : cluster.nodes) node.process().loop.resume();
  expect_no_view_change(cluster, 5s);
}

void throttle(Cluster& cluster, NodeId node, Duration period) {
  for (const Duration end = cluster.world.now() + period; cluster.world.now() < end;) {
    cluster.nodes[node].process().loop.pause();
    cluster.world.run_for(90ms);
    cluster.nodes[node].process().loop.resume();
    cluster.world.run_for(10ms);
  }
}

TEST(Membership, AThrottledNodeIsSlowUntilItHasBeenPunctualForAWhile) {
  Cluster cluster(16);
  cluster.submit(1, 16, 200);
  cluster.world.run_for(1s);
  const NodeId node = cluster.other(5);
  throttle(cluster, node, 800ms);
  EXPECT_EQ(cluster.view().members[node].standing, Standing::slow);
  const std::uint64_t version = cluster.view().version;
  throttle(cluster, node, 10s);
  EXPECT_TRUE(cluster.nodes[node].tracer->activities().front().shards.empty());
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.view().version, version);
  EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 3s));
}

TEST(Membership, ANodeThatWasLatelySlowMayBeSilentForLongerButNotForGood) {
  Cluster cluster(16);
  cluster.submit(1, 16, 200);
  cluster.world.run_for(1s);
  const NodeId node = cluster.other(5);
  throttle(cluster, node, 800ms);
  ASSERT_EQ(cluster.view().members[node].standing, Standing::slow);
  cluster.nodes[node].process().loop.pause();
  EXPECT_FALSE(cluster.await([&] { return !cluster.view().alive(node); }, 2s));
  EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(node); }, 3s));
}

TEST(Membership, SlownessThatWandersIsFoundAtOnceAndKeepsFewNodesOut) {
  Cluster cluster(9);
  cluster.submit(1, 18, 2000);
  cluster.world.run_for(1s);
  const auto homes_of = [&](NodeId node) { return cluster.nodes[node].tracer->activities().front().shards; };
  for (int turn = 0; turn < 32; ++turn) {
    const NodeId node = cluster.other(turn % 8);
    throttle(cluster, node, 400ms);
    ASSERT_EQ(cluster.view().members[node].standing, Standing::slow) << turn;
    throttle(cluster, node, 600ms);
    ASSERT_GE(cluster.present(), 7U) << turn;
    ASSERT_EQ(homes_of(node).size(), 2U) << turn;
  }
}

TEST(Membership, ANodeThatNapsOnPurposeIsNotSlow) {
  Cluster cluster(16);
  const NodeId node = cluster.other(5);
  cluster.nodes[node].tracer->nap = 90ms;
  throttle(cluster, node, 5s);
  EXPECT_TRUE(cluster.is_whole());
}

TEST(Membership, ANodeThatIsLateBecauseItWorksIsNotSlow) {
  Cluster cluster(16);
  const NodeId node = cluster.other(5);
  const std::uint64_t version = cluster.view().version;
  for (int turn = 0; turn < 50; ++turn) {
    cluster.nodes[node].tracer->worked += 90ms;
    throttle(cluster, node, 100ms);
  }
  EXPECT_EQ(cluster.view().version, version);
}

TEST(Membership, AFlappingNodeIsKeptOutForLongerEachTime) {
  Cluster cluster(9);
  const NodeId node = cluster.other(4);
  Duration kept_out{};
  for (int flap = 0; flap < 4; ++flap) {
    cluster.nodes[node].process().loop.pause();
    ASSERT_TRUE(cluster.await([&] { return !cluster.view().alive(node); }, 4s));
    cluster.nodes[node].process().loop.resume();
    const Duration resumed = cluster.world.now();
    ASSERT_TRUE(cluster.await([&] { return cluster.view().alive(node); }, 10s));
    EXPECT_GT(cluster.world.now() - resumed, kept_out);
    kept_out = cluster.world.now() - resumed;
  }
  EXPECT_GT(kept_out, 3s);
}

// On a real cluster, a crowd of nodes looking for a new coordinator once kept a slow etcd from recovering.
TEST(Election, AThousandNodesDoNotStampedeARegistryThatFails) {
  Cluster cluster(1000);
  cluster.world.run_for(2s);
  cluster.world.conditions.registry.error_chance = 1;
  const auto before = cluster.world.registry.load().gets;
  cluster.world.run_for(30s);
  const auto arrived = cluster.world.registry.load().gets - before;  // three in five of those that fail do
  EXPECT_LE(arrived, 30 * 15U);
}

TEST(Election, OnlyNewVigilsProveALivingNamesake) {
  sim::World world(1);
  sim::Process& process = world.add_machine("host:1").start();
  const auto put = [&](const std::string& key, const auto& value) {
    ASSERT_TRUE(world.registry.commit({.put = {{key, wire::encode(value)}}}));
  };
  const Vigil vigil{.period = 1h, .side = {2, 2}, .nodes = 2};
  put(keys::lead, Lead{"host:1", 77});
  put(keys::vigil, vigil);
  Watch watch(process.clock);
  bool is_namesake = false;
  Election election(
      process.platform(), watch, membership::Member{"host:1", "host"}, [](const Lead&, Epoch) {}, [] {},
      [&] { is_namesake = true; });
  int looks = 0;
  world.registry.fails_to_read = [&](std::size_t, const std::string&) {
    return ++looks < 20 && looks % 2 == 0;
  };
  const auto tick = [&] {
    election.tick(true, {});
    world.run_for(100ms);
  };
  while (looks < 20) tick();
  EXPECT_FALSE(is_namesake);
  for (; looks < 26; tick()) put(keys::vigil, vigil);
  EXPECT_TRUE(is_namesake);
}

TEST(Election, ASilentCoordinatorIsReplacedAndMisleadsNobodyWhenItWakes) {
  Cluster cluster(16);
  cluster.submit(1, 16, 8);
  cluster.world.run_for(1s);
  const NodeId old = cluster.view().coordinator;
  cluster.nodes[old].process().loop.pause();
  EXPECT_TRUE(cluster.await([&] { return cluster.view().coordinator != old; }, 1500ms));
  cluster.submit(2, 4, 1);
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));

  for (NodeId node = 0; node < 16; ++node) {
    if (node != old) cluster.cut(old, node);
  }
  cluster.send(old, ask::Status{2});
  cluster.world.run_for(10ms);
  cluster.nodes[old].process().loop.resume();
  cluster.world.run_for(1s);
  EXPECT_FALSE(cluster.reply && cluster.reply->confirmed);
  EXPECT_FALSE(cluster.ask(old, ask::Status{1})->confirmed);
  cluster.world.fabric.mend_all();
  EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 10s));
}

// Found by seed 1085222627: a successor finished the job 25 ms after it took over.
TEST(Election, ACoordinatorThatHasJustBeenReplacedDoesNotTellAReaderThatAJobIsUnfinished) {
  Cluster cluster(4);
  ASSERT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 10s));
  cluster.submit(1, 16, 800);
  cluster.world.run_for(500ms);
  const NodeId old = cluster.view().coordinator;
  const ask::Status exactly{.job = 1, .exact = true};
  EXPECT_TRUE(cluster.ask(old, exactly)->confirmed);

  platform::Registry& registry = cluster.nodes[old].process().registry;
  bool replaced = false;
  registry.get(keys::lead, [&](const auto& entries) {
    registry.commit({.put = {{keys::lead, entries->front().value}}}, [&](auto) { replaced = true; });
  });
  ASSERT_TRUE(cluster.world.run_until([&] { return replaced; }, 1s));
  const auto reply = cluster.ask(old, exactly);
  EXPECT_FALSE(reply && reply->confirmed);
}

TEST(Election, ACoordinatorGivesWayIfItIsSlowOrCannotReachTheRegistry) {
  Cluster cluster(9);
  cluster.world.run_for(1s);
  const NodeId first = cluster.view().coordinator;
  throttle(cluster, first, 3s);
  const NodeId second = cluster.view().coordinator;
  EXPECT_NE(second, first);
  cluster.world.registry.cut_off.insert(cluster.nodes[second].machine->number);
  EXPECT_TRUE(cluster.await([&] { return cluster.view().coordinator != second; }, 4s));
  EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 5s));
}

TEST(Election, ACoordinatorThatGaveWayForSlownessIsNotCalledAbsent) {
  Cluster cluster(9);
  cluster.world.run_for(1s);
  const NodeId first = cluster.view().coordinator;
  bool was_absent = false;
  const auto watch = [&] {
    was_absent |= !cluster.view().alive(first);
    return false;
  };
  for (int stop = 0; stop < 30; ++stop) {
    cluster.nodes[first].process().loop.pause();
    cluster.world.run_until(watch, 90ms);
    cluster.nodes[first].process().loop.resume();
    cluster.world.run_until(watch, 10ms);
  }
  EXPECT_NE(cluster.view().coordinator, first);
  EXPECT_FALSE(was_absent);
}

TEST(Election, TheLargerSideOfAPartitionEndsUpWithTheLead) {
  Cluster cluster(9);
  cluster.submit(1, 9, 20);
  const std::set<NodeId> minority{cluster.view().coordinator, cluster.other(0), cluster.other(5)};
  for (const NodeId inside : minority) {
    for (NodeId outside = 0; outside < 9; ++outside) {
      if (!minority.contains(outside)) cluster.cut(inside, outside);
    }
  }
  cluster.world.run_for(10s);
  EXPECT_FALSE(minority.contains(cluster.view().coordinator));
  EXPECT_EQ(cluster.present(), 6U);
  expect_no_view_change(cluster, 60s);
  EXPECT_EQ(cluster.status(1).state, JobState::done);
}

}  // namespace
}  // namespace tidewright::control

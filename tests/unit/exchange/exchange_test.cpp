#include "exchange/exchange.hpp"

#include <gtest/gtest.h>

#include "sim/world/world.hpp"

namespace tidewright::exchange {
namespace {

using namespace std::chrono_literals;

struct Station : Exchange::Reader {
  explicit Station(sim::Process& process) : exchange(process.platform()) {
    exchange.subscribe(Topic::results, *this);
  }
  void on_letter(NodeId from, ByteView letter) override { bytes_from[from] += letter.size(); }

  Exchange exchange;
  std::map<NodeId, std::size_t> bytes_from;
};

struct Cluster {
  explicit Cluster(NodeId nodes) {
    auto view = std::make_shared<membership::View>();
    for (NodeId node = 0; node < nodes; ++node)
      view->members.push_back(
          {.address = "n:" + std::to_string(node), .standing = membership::Standing::present});
    platform::Path addresses;
    for (const membership::Member& member : view->members) addresses.push_back(member.address);
    for (NodeId node = 0; node < nodes; ++node) {
      processes.push_back(&world.add_machine(view->members[node].address).start());
      stations.push_back(&processes.back()->host<Station>(*processes.back()));
      stations.back()->exchange.set_view(view, node);
      processes.back()->overlay().reachability().set_nodes(addresses);
    }
  }
  void send(NodeId from, NodeId to, std::size_t bytes) {
    stations[from]->exchange.send(to, Topic::results, {}, Bytes(bytes));
  }

  sim::World world{1};
  std::vector<sim::Process*> processes;
  std::vector<Station*> stations;
};

TEST(Exchange, AllToAllNeedsOnlyAGroupAndARankOfConnections) {
  constexpr NodeId nodes = 140;  // groups of 12, and the last is short
  Cluster cluster(nodes);
  for (NodeId from = 0; from < nodes; ++from)
    for (NodeId to = 0; to < nodes; ++to)
      if (to != from) cluster.send(from, to, 10);
  cluster.world.run_for(2s);
  for (NodeId node = 0; node < nodes; ++node) {
    EXPECT_EQ(cluster.stations[node]->bytes_from.size(), nodes - 1U);
    for (const auto& [from, bytes] : cluster.stations[node]->bytes_from) EXPECT_EQ(bytes, 10U);
    EXPECT_LE(cluster.processes[node]->network.connections_used_since(0s), 24U);
    EXPECT_LT(cluster.processes[node]->network.frames_sent(), 4 * 24U);  // a few for each link
  }
}

TEST(Exchange, AThriftyNodeAwaitsASlowEchoWithoutPingsAndStillNoticesSilence) {
  Cluster cluster(2);
  cluster.send(0, 1, 10);
  cluster.world.run_for(2s);  // each has learnt the other's totals
  const auto frames_sent = [&] {
    return cluster.processes[0]->network.frames_sent() + cluster.processes[1]->network.frames_sent();
  };
  const std::uint64_t before = frames_sent();
  for (Station* station : cluster.stations) {
    station->exchange.set_batch_delay_min(100ms);
    station->exchange.set_thrifty(true);
  }
  cluster.send(0, 1, 10);
  cluster.world.run_for(2500ms);
  EXPECT_EQ(cluster.stations[1]->bytes_from[0], 20U);
  EXPECT_EQ(frames_sent() - before, 2U);

  cluster.processes[1]->loop.pause();
  cluster.send(0, 1, 10);
  cluster.world.run_for(3200ms);
  EXPECT_FALSE(cluster.stations[0]->exchange.answers(1));
}

TEST(Exchange, AQuietNodeSendsAtOnceAndABusyOneGathers) {
  Cluster cluster(32);
  const platform::Duration batch_delay = cluster.stations[0]->exchange.batch_delay();
  cluster.send(0, 1, 10);
  cluster.world.run_for(1s);  // the connection is made
  cluster.send(0, 1, 10);
  cluster.world.run_for(2 * batch_delay);
  EXPECT_EQ(cluster.stations[1]->bytes_from[0], 20U);

  for (NodeId to = 2; to < 32; ++to) cluster.send(0, to, 10);
  cluster.world.run_for(batch_delay);
  cluster.send(0, 1, 10);
  cluster.world.run_for(2 * batch_delay);
  EXPECT_EQ(cluster.stations[1]->bytes_from[0], 20U);
}

TEST(Exchange, AnEchoAcrossASuspensionDoesNotMakeLettersSeemSlow) {
  Cluster cluster(140);
  const Exchange& exchange = cluster.stations[0]->exchange;
  cluster.send(0, 1, 10);
  cluster.world.run_for(2s);
  const std::uint64_t frames = cluster.processes[1]->network.frames_sent();
  cluster.send(0, 1, 10);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.stations[1]->bytes_from[0] == 20; }, 2s));
  cluster.send(1, 0, 10);
  ASSERT_TRUE(
      cluster.world.run_until([&] { return cluster.processes[1]->network.frames_sent() > frames; }, 2s));
  cluster.processes[0]->clock.leap(8h);
  cluster.world.run_for(1s);
  EXPECT_LT(exchange.relay_time(), 5s);
  cluster.world.run_for(20s);
  EXPECT_LT(exchange.relay_time(), 1s);
}

// Every size of last group.
TEST(Routes, EveryLetterArrivesWithinTwoStops) {
  for (NodeId nodes = 250; nodes <= 420; nodes += 3) {
    std::vector<Routes> routes;
    routes.reserve(nodes);
    for (NodeId node = 0; node < nodes; ++node) routes.emplace_back(nodes, node);
    for (NodeId from = 0; from < nodes; ++from)
      for (NodeId to = 0; to < nodes; ++to) {
        int stops = 0;
        for (NodeId at = from; at != to; ++stops) {
          ASSERT_LT(stops, 2) << from << " to " << to << " of " << nodes;
          const auto [usual, other] = routes[at].gateways(to);
          at = routes[at].is_direct(to) ? to : usual != at ? usual : other;
        }
      }
  }
}

// 400 nodes are 20 groups of 20. Node 0's way to node 141 is by node 1, or else by node 140.
TEST(Exchange, LettersGoRoundAPausedGateway) {
  Cluster cluster(400);
  cluster.processes[1]->loop.pause();
  cluster.send(0, 141, 1);
  cluster.world.run_for(4s);
  cluster.send(0, 141, 100);
  cluster.world.run_for(1s);
  EXPECT_GE(cluster.stations[141]->bytes_from[0], 100U);
  EXPECT_EQ(cluster.processes[141]->network.connections_used_since(0s), 1U);
  EXPECT_GT(cluster.processes[140]->network.frames_sent(), 0U);
}

TEST(Exchange, BulkPassesNoGateway) {
  Cluster cluster(400);
  for (int turn = 0; turn < 100; ++turn) {
    cluster.send(0, 141, 64 * KiB);
    cluster.world.run_for(20ms);
  }
  EXPECT_LT(cluster.processes[1]->network.bytes_sent(), 10 * 64 * KiB);
  EXPECT_GT(cluster.stations[141]->bytes_from[0], 90 * 64 * KiB);
}

TEST(Exchange, ALetterCountsAsDeliveredOnlyOnceItIsEchoedOrItsLinkIsGivenUp) {
  Cluster cluster(2);
  const Exchange& exchange = cluster.stations[0]->exchange;
  const platform::Instant first = cluster.processes[0]->clock.now();
  cluster.send(0, 1, 10);
  EXPECT_LE(exchange.delivered_until(), first);
  cluster.world.run_for(200ms);
  EXPECT_GT(exchange.delivered_until(), first);

  cluster.processes[1]->loop.pause();
  const platform::Instant second = cluster.processes[0]->clock.now();
  cluster.send(0, 1, 10);
  cluster.world.run_for(500ms);
  EXPECT_LE(exchange.delivered_until(), second);
  cluster.world.run_for(2s);
  EXPECT_GT(exchange.delivered_until(), second);
}

TEST(Exchange, ALetterThatWaitsOnABrokenLinkToANodeThatAnswersIsNotDelivered) {
  Cluster cluster(2);
  cluster.world.fabric.tap = [](auto, auto, platform::Channel channel, auto&) {
    return channel != platform::Channel::exchange;
  };
  const platform::Instant sent = cluster.processes[0]->clock.now();
  cluster.send(0, 1, 10);
  cluster.world.run_for(1s);
  cluster.processes[0]->network.reset_connections();
  cluster.world.run_for(5s);
  EXPECT_LE(cluster.stations[0]->exchange.delivered_until(), sent);
}

TEST(Exchange, ALinkIsProbedAgainWhenItsNodeReturnsToTheView) {
  Cluster cluster(2);
  Exchange& exchange = cluster.stations[0]->exchange;
  const auto show = [&](membership::Standing standing) {
    auto view = std::make_shared<membership::View>();
    view->members = {{.address = "n:0", .standing = membership::Standing::present},
                     {.address = "n:1", .standing = standing}};
    exchange.set_view(view, 0);
  };
  cluster.world.fabric.tap = [](auto, auto, platform::Channel channel, auto&) {
    return channel != platform::Channel::exchange;
  };
  const platform::Instant sent = cluster.processes[0]->clock.now();
  cluster.send(0, 1, 10);
  cluster.world.run_for(1s);
  show(membership::Standing::absent);
  cluster.world.run_for(15s);
  cluster.world.fabric.tap = {};
  show(membership::Standing::present);
  cluster.world.run_for(1s);
  EXPECT_GT(exchange.delivered_until(), sent);
}

TEST(Exchange, ASlowAddresseeHoldsBackASenderInAnotherGroupAndLosesNothing) {
  Cluster cluster(400);
  cluster.world.conditions.network.byte_cpu_ns = 1;
  cluster.processes[141]->loop.slow_down(40);  // 50 MB a second
  std::size_t sent = 0;
  while (sent < 160 * MiB) {
    ASSERT_LT(cluster.world.now(), 60s);
    for (; cluster.stations[0]->exchange.has_credit(141); sent += 64 * KiB) cluster.send(0, 141, 64 * KiB);
    cluster.world.run_for(1ms);
  }
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.stations[141]->bytes_from[0], sent);
}

TEST(Exchange, APausedNodeRunsOutOfCreditAndLosesNothing) {
  Cluster cluster(2);
  cluster.processes[1]->loop.pause();
  std::size_t sent = 0;
  for (; cluster.stations[0]->exchange.has_credit(1); sent += 10 * KiB) {
    ASSERT_LT(sent, 4 * MiB);
    cluster.send(0, 1, 10 * KiB);
  }
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.stations[0]->exchange.has_credit(1));
  cluster.processes[1]->loop.resume();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.stations[1]->bytes_from[0], sent);
  EXPECT_TRUE(cluster.stations[0]->exchange.has_credit(1));
}

TEST(Exchange, LettersGoRoundACutLink) {
  Cluster cluster(4);
  cluster.world.fabric.cut(0, 3);
  cluster.world.fabric.cut(3, 0);
  cluster.send(0, 3, 1);
  cluster.world.run_for(1s);
  cluster.send(0, 3, 100);
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.stations[3]->bytes_from[0], 100U);
}

// Seen on real machines. Every way that is near one end or the other crosses the same cut.
TEST(Exchange, LettersGoRoundACutBetweenAMachineAndSeveralWholeGroups) {
  for (const NodeId nodes : {256, 400}) {
    Cluster cluster(nodes);
    constexpr NodeId machine = 8, groups = 80;
    for (NodeId one = machine; one < machine + 8; ++one)
      for (NodeId other = groups; other < groups + 100; ++other) {
        cluster.world.fabric.cut(one, other);
        cluster.world.fabric.cut(other, one);
      }
    // The small letters are lost in learning which links are cut.
    for (int round = 0; round < 20; ++round) {
      for (NodeId other = groups; other < groups + 100; ++other) {
        const std::size_t bytes = round < 19 ? 1 : 100;
        cluster.send(machine + other % 8, other, bytes);
        cluster.send(other, machine + other % 8, bytes);
      }
      cluster.world.run_for(3s);
    }
    int lost = 0;
    for (NodeId other = groups; other < groups + 100; ++other) {
      lost += cluster.stations[other]->bytes_from[machine + other % 8] < 100 ? 1 : 0;
      lost += cluster.stations[machine + other % 8]->bytes_from[other] < 100 ? 1 : 0;
    }
    EXPECT_EQ(lost, 0) << nodes;
  }
}

TEST(Exchange, LettersFindTheOneNodeThatReachesBothSidesOfACut) {
  constexpr NodeId nodes = 16, few = 3;
  for (NodeId bridge = few; bridge < nodes; ++bridge) {
    Cluster cluster(nodes);
    const auto for_each_pair = [&](auto&& visit) {
      for (NodeId one = 0; one < few; ++one)
        for (NodeId other = few; other < nodes; ++other) {
          visit(one, other);
          visit(other, one);
        }
    };
    for_each_pair([&](NodeId from, NodeId to) {
      if (from != bridge && to != bridge) cluster.world.fabric.cut(from, to);
    });
    for (int round = 0; round < 10; ++round) {
      for_each_pair([&](NodeId from, NodeId to) { cluster.send(from, to, round < 9 ? 1 : 100); });
      cluster.world.run_for(1s);
    }
    int lost = 0;
    for_each_pair(
        [&](NodeId from, NodeId to) { lost += cluster.stations[to]->bytes_from[from] < 100 ? 1 : 0; });
    EXPECT_EQ(lost, 0) << "by " << bridge;
  }
}

TEST(Exchange, ABusyLinkThatWasResetRecoversThoughLettersWaitOnIt) {
  Cluster cluster(2);
  for (int letter = 0; letter < 100; ++letter) {
    cluster.send(0, 1, 1);
    cluster.world.run_for(30ms);
    if (letter == 50) cluster.processes[1]->network.reset_connections();
    cluster.world.run_for(10ms);
  }
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.stations[1]->bytes_from[0], 100U);
}

TEST(Exchange, CreditThatWasLostWithItsFramesComesBack) {
  Cluster cluster(2);
  cluster.world.conditions.network.loss_chance = 1;
  while (cluster.stations[0]->exchange.has_credit(1)) cluster.send(0, 1, 10 * KiB);
  cluster.world.run_for(1s);
  cluster.world.conditions.network.loss_chance = 0;
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.stations[0]->exchange.has_credit(1));
}

}  // namespace
}  // namespace tidewright::exchange

// Who answers, and the way round a cut link, on virtual time.
#include "platform/overlay.hpp"

#include <gtest/gtest.h>

#include "sim/world/world.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

// Answers each question, and counts the answers.
struct Station : Network::Receiver {
  explicit Station(sim::Process& its) : process(its), overlay(its.overlay()) {
    overlay.listen(Channel::store, *this);
  }
  void on_frame(Peer from, ByteView frame) override {
    if (frame.size() > 1) return void(++answers);
    ++questions;
    overlay.send(from, Channel::store, Bytes(2));
  }
  void on_readers_frame(Peer, ByteView) override { ++readers_questions; }
  void on_broken(Peer) override {}

  sim::Process& process;
  Overlay& overlay;
  int questions = 0, answers = 0, readers_questions = 0;
};

struct OverlayTest : testing::Test {
  static std::string address(std::size_t node) { return "n:" + std::to_string(node); }

  // One more station, the last, is a client.
  void start(std::size_t nodes) {
    Path addresses;
    for (std::size_t node = 0; node < nodes; ++node) addresses.push_back(address(node));
    for (std::size_t node = 0; node <= nodes; ++node) {
      sim::Machine& machine = world.add_machine(address(node));
      sim::Process& process = node < nodes ? machine.start() : machine.start_client();
      stations.push_back(&process.host<Station>(process));
      process.overlay().reachability().set_nodes(addresses);
    }
  }
  Peer peer(std::size_t at, std::size_t node) { return stations[at]->overlay.peer(address(node)); }
  void ask(std::size_t from, std::size_t to) {
    stations[from]->overlay.send(peer(from, to), Channel::store, Bytes(1));
  }
  // Asks ten times a second.
  bool is_answered(std::size_t from, std::size_t to, Duration within) {
    const int before = stations[from]->answers;
    for (Duration waited{}; waited < within && stations[from]->answers == before; waited += 100ms) {
      ask(from, to);
      world.run_for(100ms);
    }
    return stations[from]->answers > before;
  }
  void cut(std::size_t one, std::size_t other) {
    world.fabric.cut(one, other);
    world.fabric.cut(other, one);
  }
  Reachability& table(std::size_t at) { return stations[at]->overlay.reachability(); }

  sim::World world{1};
  std::vector<Station*> stations;
};

TEST_F(OverlayTest, WatchesAPeerThatWasHeardFromBeforeItWasNamed) {
  start(4);
  stations[0]->overlay.heard_from(stations[0]->process.network.peer(address(1)));
  cut(0, 1);
  stations[0]->overlay.check(peer(0, 1));
  EXPECT_TRUE(is_answered(0, 1, 2s));
}

TEST_F(OverlayTest, GoesRoundACutInEitherDirectionAndComesBack) {
  start(4);
  for (const auto& [from, to] : {std::pair(0, 1), std::pair(1, 0)}) {
    ASSERT_TRUE(is_answered(0, 1, 100ms));
    world.fabric.cut(from, to);
    EXPECT_TRUE(is_answered(0, 1, 700ms));
    EXPECT_NE(table(0).detour_to(peer(0, 1)), nullptr);
    for (int turn = 0; turn < 600; ++turn) ASSERT_TRUE(is_answered(turn % 2, 1 - turn % 2, 100ms)) << turn;

    world.fabric.mend_all();
    for (int turn = 0; turn < 100; ++turn) ASSERT_TRUE(is_answered(0, 1, 300ms));
    EXPECT_EQ(table(0).detour_to(peer(0, 1)), nullptr);
    EXPECT_EQ(table(1).detour_to(peer(1, 0)), nullptr);
  }
}

TEST_F(OverlayTest, JoinsTheEndsOfAChainOfFourLinks) {
  start(5);
  for (std::size_t one = 0; one < 5; ++one)
    for (std::size_t other = one + 2; other < 5; ++other) cut(one, other);
  for (const std::size_t from : {2, 1, 0}) EXPECT_TRUE(is_answered(from, 4, 2s)) << from;
}

TEST_F(OverlayTest, AClientFindsAnotherRelayWhenItsOwnFails) {
  start(4);
  cut(4, 0);
  ASSERT_TRUE(is_answered(4, 0, 700ms));
  for (const bool killed : {true, false}) {
    const std::size_t relay = world.fabric.machine_at(table(4).detour_to(peer(4, 0))->relays.front());
    killed ? stations[relay]->process.kill() : stations[relay]->process.loop.pause();
    EXPECT_TRUE(is_answered(4, 0, 1s));
  }
}

TEST_F(OverlayTest, TellsTheKilledFromTheSilent) {
  start(4);
  ASSERT_TRUE(is_answered(0, 1, 100ms) && is_answered(0, 2, 100ms));
  stations[1]->process.kill();
  stations[2]->process.loop.pause();
  ask(0, 2);
  world.run_for(10ms);
  ASSERT_EQ(table(0).unreached().size(), 1U);
  EXPECT_EQ(table(0).unreached()[0].address, address(1));
  EXPECT_TRUE(table(0).unreached()[0].refuses);
  world.run_for(600ms);
  ASSERT_EQ(table(0).unreached().size(), 2U);
  EXPECT_EQ(std::ranges::count(table(0).unreached(), true, &Reachability::Unreached::refuses), 1);

  stations[2]->process.loop.resume();
  world.run_for(10ms);
  EXPECT_TRUE(table(0).reaches(peer(0, 2)));
}

TEST_F(OverlayTest, NeitherAResetNorItsOwnPauseIsHeldAgainstAPeer) {
  start(2);
  ask(0, 1);
  stations[0]->process.network.reset_connections();
  stations[0]->process.loop.pause();
  world.run_for(1s);
  stations[0]->process.loop.resume();
  EXPECT_FALSE(world.run_until([&] { return !table(0).reaches(peer(0, 1)); }, 5s));
}

TEST_F(OverlayTest, SeekingManyLostNodesOpensFewConnections) {
  start(400);
  for (std::size_t node = 300; node < 400; ++node) stations[node]->process.loop.pause();
  for (int second = 0; second < 30; ++second) {
    for (std::size_t node = 300; node < 400; ++node) ask(0, node);
    world.run_for(1s);
  }
  EXPECT_LE(stations[0]->process.network.connections_used_since(0s), 100U + 32);
  for (std::size_t node = 1; node < 400; ++node)
    EXPECT_LE(stations[node]->process.network.connections_used_since(0s), 1U + 32) << node;
}

// Keeps what is sent, and lets a test play the far side.
struct Loose : Network {
  void listen(Channel channel, Receiver& receiver) override { receivers[std::size_t(channel)] = &receiver; }
  Peer peer(std::string_view address) override { return std::hash<std::string_view>()(address) / 2; }
  bool send(Peer, Channel, Bytes frame) override { return sent.push_back(std::move(frame)), true; }
  std::size_t queued_bytes(Peer) const override { return 0; }
  bool heard_from(Peer) override { return false; }
  std::uint64_t frames_sent() const override { return 0; }
  std::uint64_t bytes_sent() const override { return 0; }

  std::array<Receiver*, channel_count> receivers{};
  std::vector<Bytes> sent;
};

TEST_F(OverlayTest, MangledEnvelopesCrashNothingAndCloseNoWayForGood) {
  start(4);
  cut(0, 1);
  cut(4, 1);
  sim::Dice dice(1);
  int mangled = 0;
  world.fabric.tap = [&](std::size_t from, auto, auto, Bytes& frame) {
    if (Overlay::contents_of(frame).size() == frame.size() || dice.chance(0.7)) return true;
    frame[dice.between(std::size_t{8}, frame.size() - 1)] ^= std::byte(1U << (dice.bits() % 8));
    if (dice.chance(0.1)) frame.resize(dice.between(std::size_t{8}, frame.size()));
    ++mangled;
    // A node might name a client's connection that does not exist. The simulator, unlike TCP, aborts at that.
    return from == 4 || std::ranges::count(frame, std::byte{'#'}) == 0;
  };
  while (mangled < 20'000) {
    ask(0, 1);
    ask(4, 1);
    world.run_for(50ms);
  }
  world.fabric.tap = [](auto, auto, auto, auto&) { return true; };
  EXPECT_TRUE(is_answered(0, 1, 5s));
  EXPECT_TRUE(is_answered(4, 1, 5s));
}

TEST_F(OverlayTest, AReaderGainsNoRightsByARelay) {
  start(2);
  Clock& clock = stations[0]->process.clock;
  const auto relayed = [&](const std::string& sender, const std::string& addressee) {
    Loose below_sender, below_relay;
    Overlay origin(clock, below_sender, sender, 1), relay(clock, below_relay, address(0), 0);
    relay.reachability().set_nodes(table(0).nodes());
    origin.reachability().adopt(origin.peer(addressee), {{address(0)}, origin.peer(address(0))});
    origin.send(origin.peer(addressee), Channel::store, Bytes(1));
    below_relay.receivers[std::size_t(Channel::store)]->on_readers_frame(7, below_sender.sent.back());
    return below_relay.sent;
  };
  EXPECT_TRUE(relayed("n:9", address(1)).empty());  // it poses as a node
  EXPECT_TRUE(relayed("", "elsewhere:1").empty());

  Network& wire = stations[0]->process.network;
  wire.send(wire.peer(address(1)), Channel::store, relayed("", address(1)).at(0));
  world.run_for(10ms);
  EXPECT_EQ(stations[1]->readers_questions, 1);
  EXPECT_EQ(stations[1]->questions, 0);
}

}  // namespace
}  // namespace tidewright::platform

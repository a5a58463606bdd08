#include <spdlog/sinks/ostream_sink.h>
#include <sys/resource.h>

#include <random>

#include "platform/backoff.hpp"
#include "platform/real/network/dial_queue.hpp"
#include "platform/real/network/frames.hpp"
#include "platform/real/network/listener.hpp"
#include "platform/real/network/tcp_network.hpp"
#include "support.hpp"

namespace tidewright::platform {
namespace {

const Credentials& our_credentials() {
  static const Credentials credentials = Credentials::draw({});
  return credentials;
}

std::size_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"),
                       std::filesystem::directory_iterator());
}

Bytes noise(std::size_t size, unsigned seed) {
  std::minstd_rand random(seed + 1);
  Bytes made(size);
  for (std::byte& each : made) each = std::byte(random() >> 8);
  return made;
}

// A node or a client, and all that it has heard.
struct Party : Network::Receiver {
  Party(EventLoop& on, const std::string& host, NetworkSettings with = {},
        const Credentials& secrets = our_credentials())
      : loop(on),
        address(host.empty() ? "" : host + ":" + port.number()),
        settings(std::move(with)),
        credentials(secrets) {
    start();
  }
  void start() {
    network = make_tcp_network(loop, credentials, address, nullptr, settings).value();
    for (const Channel channel : {Channel::control, Channel::exchange, Channel::store})
      network->listen(channel, *this);
  }
  void on_frame(Peer from, ByteView frame) override {
    frames.emplace_back(frame.begin(), frame.end());
    kept.push_back(network->keep(frame));
    EXPECT_EQ(kept.back().view().data(), frame.data());
    last_sender = from;
  }
  void on_readers_frame(Peer from, ByteView frame) override {
    ++readers_frames;
    readers_bytes += frame.size();
    last_sender = from;
  }
  void on_broken(Peer peer) override { broken.push_back(peer); }
  Peer peer(const Party& other) { return network->peer(other.address); }
  bool send(const Party& to, Bytes frame, Channel channel = Channel::exchange) {
    return network->send(peer(to), channel, std::move(frame));
  }
  bool receives(std::size_t count) {
    return run_until(loop, [&] { return frames.size() >= count; });
  }
  bool hears_of_a_break() {
    return run_until(loop, [&] { return !broken.empty(); });
  }

  EventLoop& loop;
  ReservedPort port;
  std::string address;
  NetworkSettings settings;
  Credentials credentials;
  std::unique_ptr<Network> network;
  std::vector<Bytes> frames;
  std::vector<SharedView> kept;
  std::vector<Peer> broken;
  Peer last_sender = 0;
  std::size_t readers_frames = 0, readers_bytes = 0;
};

// With so many threads of their own in `a` and `b`.
struct RealNetwork : testing::TestWithParam<std::size_t> {
  Descriptor dial_b() {
    Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    TW_CHECK(::connect(socket.get(), b.port.generic(), sizeof b.port.endpoint) == 0);
    return socket;
  }

  EventLoop loop;
  Party a{loop, "127.0.0.1", {.threads = GetParam()}}, b{loop, "localhost", {.threads = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Threads, RealNetwork, testing::Values(0, 1, 3));

TEST_P(RealNetwork, FramesOfEverySizeArriveWholeAndInOrder) {
  std::vector<Bytes> sent;
  for (std::size_t size = 0; size < 40; ++size) sent.push_back(noise(size, size));
  for (std::size_t size = 16 * KiB - 12; size < 16 * KiB + 12; ++size) sent.push_back(noise(size, size));
  for (const std::size_t size : {256 * KiB, frame_bytes_max, MiB + 1, std::size_t(1)})
    sent.push_back(noise(size, size));
  for (const Bytes& frame : sent) ASSERT_TRUE(a.send(b, frame, Channel::store));
  ASSERT_TRUE(b.receives(sent.size()));
  EXPECT_TRUE(b.frames == sent);
  EXPECT_EQ(b.last_sender, b.peer(a));
  EXPECT_EQ(a.network->frames_sent(), sent.size());
  EXPECT_TRUE(run_until(loop, [&] { return a.network->queued_bytes(a.peer(b)) == 0; }));
}

TEST_P(RealNetwork, PiecesArriveAsOneFrameAndAreLetGo) {
  const auto whole = std::make_shared<const Bytes>(noise(MiB, 1));
  const SharedView shared(whole);
  for (Party* to : {&b, &a}) {
    Bytes expected = bytes("head");
    std::vector<SharedView> pieces;
    for (const std::size_t size : {0UL, 1UL, 16 * KiB - 9, 16 * KiB, 0UL, 700 * KiB, 3UL, 0UL}) {
      pieces.push_back(shared.keep(shared.view().subspan(pieces.size(), size)));
      append(expected, pieces.back().view());
    }
    ASSERT_TRUE(a.network->send_pieces(a.peer(*to), Channel::store, bytes("head"), std::move(pieces)));
    EXPECT_GT(whole.use_count(), 2);
    ASSERT_TRUE(to->receives(1));
    EXPECT_TRUE(to->frames[0] == expected);
    EXPECT_TRUE(run_until(loop, [&] { return whole.use_count() == 2; }));
  }
}

TEST_P(RealNetwork, BothWaysAtOnceAndWhatIsKeptOutlivesTheNetwork) {
  std::vector<Bytes> sent;
  for (unsigned i = 0; i < 300; ++i) {
    sent.push_back(noise(i * 7919 % (100 * KiB), i));
    ASSERT_TRUE(a.send(b, sent.back(), Channel::store));
    ASSERT_TRUE(b.receives(1) && b.send(a, sent.back(), Channel::store));
    loop.poll();
  }
  ASSERT_TRUE(a.receives(sent.size()) && b.receives(sent.size()));
  for (Party* party : {&a, &b}) {
    party->network.reset();
    EXPECT_TRUE(std::ranges::equal(party->kept, sent, std::ranges::equal, &SharedView::view));
  }
}

TEST_P(RealNetwork, ALoopThatStandsStillHoldsTheSenderBackButNotOtherPeers) {
  EventLoop its_loop;
  Party slow(its_loop, "127.0.0.1", {.threads = GetParam()});
  const auto run_both_until = [&](std::size_t frames) {
    return run_until(loop, [&] { return loop.wake(), its_loop.poll(), slow.frames.size() >= frames; });
  };
  ASSERT_TRUE(a.send(slow, {}) && b.send(slow, {}) && run_both_until(2));
  std::size_t sent = 0;
  for (int refusals = 0; refusals < 30; loop.run_until([] { return false; }, 1ms)) {
    a.send(slow, Bytes(MiB), Channel::store) ? ++sent : ++refusals;
    ASSERT_LT(sent, 128U);
  }
  ASSERT_TRUE(b.send(slow, bytes("urgent"), Channel::control));
  loop.run_until([] { return false; }, 200ms);
  ASSERT_TRUE(run_both_until(sent + 3));
  EXPECT_LT(std::ranges::find(slow.frames, bytes("urgent")) - slow.frames.begin(), 30);
}

TEST_P(RealNetwork, ItMayBeDestroyedWhileBytesMove) {
  for (std::size_t round = 1; round <= 20; ++round) {
    const std::size_t before = b.frames.size();
    ASSERT_TRUE(run_until(loop, [&] {
      a.send(b, Bytes(200 * KiB));
      b.send(a, Bytes(200 * KiB));
      return b.frames.size() > before + round % 4;
    }));
    Party& victim = round % 2 == 0 ? a : b;
    victim.network.reset();
    victim.start();
  }
}

TEST_P(RealNetwork, AFullChannelRefusesFramesButControlGoesFirst) {
  std::size_t taken = 0;
  while (a.send(b, Bytes(MiB), Channel::store)) ++taken;
  EXPECT_EQ(taken, Outbox::bytes_max[std::size_t(Channel::store)] / MiB);
  ASSERT_TRUE(a.send(b, bytes("urgent"), Channel::control));
  ASSERT_TRUE(b.receives(taken + 1));
  EXPECT_EQ(b.frames[0], bytes("urgent"));
}

TEST_P(RealNetwork, AllQueuesHaveOneBoundAndAPeerThatKeepsUpIsStillServed) {
  std::size_t taken = 0;
  for (int peer = 0; peer < 40; ++peer) {
    const Peer slow = a.network->peer("127.0.1." + std::to_string(peer + 1) + ":" + a.port.number());
    while (a.network->send(slow, Channel::control, Bytes(MiB))) ++taken;
  }
  EXPECT_LE(taken, 128U);
  EXPECT_TRUE(a.send(b, bytes("status"), Channel::control));
  EXPECT_TRUE(b.receives(1));
}

// The listener never answers the handshake.
TEST(Dialling, ATimeoutIsNoRefusal) {
  EventLoop loop;
  Party node(loop, "127.0.0.1", {.tick = std::chrono::milliseconds(5)}), killed(loop, "127.0.0.1");
  killed.network.reset();
  boost::asio::io_context io;
  boost::asio::ip::tcp::acceptor mute(io, {boost::asio::ip::address_v4::loopback(), 0});
  const Peer silent = node.network->peer("127.0.0.1:" + std::to_string(mute.local_endpoint().port()));
  node.network->send(silent, Channel::control, bytes("anybody?"));
  node.send(killed, bytes("anybody?"));
  ASSERT_TRUE(run_until(loop, [&] { return node.broken.size() >= 2; }));
  EXPECT_FALSE(node.network->refuses(silent));
  EXPECT_TRUE(node.network->refuses(node.peer(killed)));
}

TEST(Dialling, SilentPeersNeitherExceedTheBudgetNorUseItUp) {
  DialQueue dials;
  for (Peer peer = 1; peer <= 100; ++peer) dials.add(peer, true);
  for (Peer peer = 101; peer <= 200; ++peer) dials.add(peer, false);
  const auto begun = [&] {
    std::vector<Peer> peers;
    while (const auto peer = dials.next()) peers.push_back(*peer);
    return peers;
  };
  EXPECT_EQ(begun().size(), DialQueue::first_dials_max + DialQueue::redials_max);
  dials.release(101);
  EXPECT_EQ(begun(), std::vector<Peer>{101 + DialQueue::first_dials_max});
  dials.tick();
  dials.tick();
  EXPECT_EQ(begun().size(), 100 - DialQueue::first_dials_max - 1 + DialQueue::redials_max);
}

TEST(Backoff, DoublesWithJitterUpToItsBound) {
  using namespace std::chrono_literals;
  constexpr Backoff backoff{1s, 10s, 1};
  EXPECT_EQ(backoff.after(1U, 255), 1s);
  EXPECT_EQ(backoff.after(3U, 0), 4s);
  EXPECT_LT(backoff.after(3U, 255), 3100ms);
  EXPECT_EQ(backoff.after(1000U, 0), 10s);
  EXPECT_EQ(backoff.after(Duration(0s), 0), 1s);
  EXPECT_EQ(backoff.after(Duration(4s), 0), 4s);
  EXPECT_EQ(backoff.after(Duration(24h), 0), 10s);
}

TEST_P(RealNetwork, AReadersFramesAreKeptApartAndItCannotPoseAsANode) {
  Party reader(loop, "", {}, our_credentials().for_readers());
  reader.send(b, bytes("status"));
  ASSERT_TRUE(run_until(loop, [&] { return b.readers_frames == 1; }));

  Party impostor(loop, "127.0.0.1", {}, our_credentials().for_readers());
  impostor.send(b, bytes("pulse"));
  ASSERT_TRUE(impostor.hears_of_a_break());
  a.send(impostor, bytes("secret"));
  ASSERT_TRUE(a.hears_of_a_break());
  EXPECT_TRUE(b.frames.empty() && impostor.frames.empty());
  EXPECT_EQ(b.readers_frames, 1U);
}

TEST_P(RealNetwork, AReadersLongFrameIsCutShort) {
  Party reader(loop, "", {}, our_credentials().for_readers());
  for (const std::size_t size : {frame_bytes_max, std::size_t{5}, 128 * KiB + 1, 128 * KiB, std::size_t{7}})
    ASSERT_TRUE(reader.send(b, noise(size, 1), Channel::store));
  ASSERT_TRUE(run_until(loop, [&] { return b.readers_frames == 5; }));
  EXPECT_EQ(b.readers_bytes, 3 * 128 * KiB + 12);
}

TEST_P(RealNetwork, AReadersHelloCannotForgeALog) {
  std::ostringstream lines;
  spdlog::logger log("", std::make_shared<spdlog::sinks::ostream_sink_st>(lines));
  b.network.reset();
  b.network = make_tcp_network(loop, b.credentials, b.address, &log, {}).value();
  Party reader(loop, "", {.version = "1\nforged" + std::string(3000, 'x')}, our_credentials().for_readers());
  reader.send(b, bytes("status"));
  ASSERT_TRUE(run_until(loop, [&] { return !lines.str().empty(); }));
  EXPECT_EQ(std::ranges::count(lines.str(), '\n'), 1);
  EXPECT_LT(lines.str().size(), 300U);
  b.network.reset();
}

TEST_P(RealNetwork, ReadersGetAQuarterOfTheDescriptorsAndLittleMemory) {
  std::list<Party> readers;
  for (int i = 0; i < 70; ++i)
    readers.emplace_back(loop, "", NetworkSettings{}, our_credentials().for_readers());
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{256, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  std::vector<Peer> peers;
  for (Party& reader : readers) {
    reader.send(b, bytes("status"));
    EXPECT_TRUE(run_until(loop, [&] { return b.readers_frames > peers.size(); }));
    peers.push_back(b.last_sender);
  }
  setrlimit(RLIMIT_NOFILE, &usual);
  const auto takes = [&](std::size_t size) {
    return std::ranges::count_if(peers,
                                 [&](Peer to) { return b.network->send(to, Channel::store, Bytes(size)); });
  };
  EXPECT_EQ(takes(1), 64);
  EXPECT_EQ(takes(MiB), 32);
}

TEST_P(RealNetwork, PartOfAFrameIsHeard) {
  EventLoop its_loop;
  Party sender(its_loop, "127.0.0.1");
  sender.send(b, bytes("first"));
  ASSERT_TRUE(run_until(loop, [&] { return loop.wake(), its_loop.poll(), b.frames.size() == 1; }));
  b.network->heard_from(b.peer(sender));
  EXPECT_FALSE(b.network->heard_from(b.peer(sender)));
  sender.send(b, Bytes(frame_bytes_max), Channel::store);
  its_loop.flush();  // once, so the rest never comes
  bool heard = false;
  ASSERT_TRUE(run_until(loop, [&] { return heard |= b.network->heard_from(b.peer(sender)); }));
  EXPECT_EQ(b.frames.size(), 1u);
}

TEST_P(RealNetwork, ANodeMaySendToItself) {
  a.send(a, bytes("note"));
  EXPECT_TRUE(a.frames.empty());
  ASSERT_TRUE(a.receives(1));
  EXPECT_EQ(a.last_sender, a.peer(a));
}

TEST_P(RealNetwork, AClientIsAnsweredUntilItLeaves) {
  Party client(loop, "");
  client.send(a, bytes("question"));
  ASSERT_TRUE(a.receives(1));
  a.network->send(a.last_sender, Channel::control, bytes("answer"));
  ASSERT_TRUE(client.receives(1));
  EXPECT_EQ(client.last_sender, client.peer(a));
  client.network.reset();
  ASSERT_TRUE(a.hears_of_a_break());
  EXPECT_EQ(a.broken, std::vector{a.last_sender});
  EXPECT_FALSE(a.network->send(a.last_sender, Channel::control, {}));
}

TEST_P(RealNetwork, DiallingAtOnceLeavesOneConnectionAndLosesNothing) {
  const std::size_t before = open_descriptors();
  for (int turn = 0; turn < 200; ++turn) {
    ASSERT_TRUE(a.send(b, Bytes(30 * KiB)) && b.send(a, Bytes(30 * KiB)));
    loop.poll();
  }
  ASSERT_TRUE(a.receives(200) && b.receives(200));
  EXPECT_TRUE(run_until(
      loop, [&] { return open_descriptors() == before + 2; }, 20s));
  EXPECT_TRUE(a.broken.empty() && b.broken.empty());
}

TEST_P(RealNetwork, QuietConnectionsCloseAndLoseNothing) {
  Party c(loop, "127.0.0.1", {.tick = 2ms});
  const std::size_t before = open_descriptors();
  for (std::size_t round = 1; round <= 3; ++round) {
    // So short a tick may also run out during a handshake, which is not what this test is about.
    while (b.frames.size() < round) {
      c.broken.clear();
      c.send(b, bytes("now and then"));
      run_until(
          loop, [&] { return b.frames.size() == round || !c.broken.empty(); }, 1s);
    }
    c.broken.clear();
    b.broken.clear();
    ASSERT_TRUE(run_until(loop, [&] { return open_descriptors() == before; }));
    loop.poll();
    EXPECT_TRUE(b.broken.empty() && c.broken.empty());
  }
}

TEST_P(RealNetwork, APeerThatRestartsIsReachedAgain) {
  a.send(b, bytes("before"));
  ASSERT_TRUE(b.receives(1));
  b.network.reset();
  ASSERT_TRUE(a.hears_of_a_break());
  EXPECT_EQ(a.broken[0], a.peer(b));
  EXPECT_TRUE(run_until(loop, [&] { return !a.send(b, bytes("refused")); }));
  b.start();
  EXPECT_TRUE(run_until(loop, [&] { return a.send(b, bytes("after")) && b.frames.size() > 1; }));
}

TEST_P(RealNetwork, AnotherClusterOrVersionOrAddressIsRefused) {
  Party foreign(loop, "127.0.0.1", {}, Credentials::draw({})), newer(loop, "127.0.0.1", {.version = "other"});
  for (Party* other : {&foreign, &newer}) {
    a.broken.clear();
    a.send(*other, bytes("secret"));
    ASSERT_TRUE(a.hears_of_a_break());
    other->send(b, bytes("intrusion"));
    ASSERT_TRUE(other->hears_of_a_break());
    EXPECT_TRUE(other->frames.empty());
  }
  a.broken.clear();
  a.network->send(a.network->peer("127.0.0.1:" + b.port.number()), Channel::control, bytes("misdirected"));
  ASSERT_TRUE(a.hears_of_a_break());
  EXPECT_TRUE(b.frames.empty());
}

TEST_P(RealNetwork, StrangersNeitherPileUpNorKeepPeersOut) {
  const std::size_t before = open_descriptors();
  std::vector<Descriptor> strangers;
  for (unsigned i = 0; i < 600; ++i) {
    strangers.push_back(dial_b());
    const Bytes half_a_record = bytes(std::string_view("\x16\x03\x01\x3f\xff\x01", 6));
    ASSERT_TRUE(write_all(strangers.back().get(), i % 3 == 0 ? noise(9000, i) : half_a_record));
    if (i == 300) a.send(b, bytes("through the crowd"));
    loop.poll();
    ASSERT_LE(open_descriptors() - before - strangers.size(), Listener::strangers_max + 4);
  }
  ASSERT_TRUE(b.receives(1));
  EXPECT_TRUE(a.broken.empty());
}

bool read_frames(ByteView stream, std::size_t piece, std::vector<Arrival>& found) {
  for (FrameReader reader; !stream.empty();) {
    const std::size_t count = std::min({piece, reader.room().size(), stream.size()});
    std::memcpy(reader.room().data(), stream.data(), count);
    stream = stream.subspan(count);
    if (!reader.advance(count, found)) return false;
  }
  return true;
}

TEST(FrameReader, CutsFramesHoweverTheBytesCome) {
  const std::vector<Bytes> frames{noise(5, 0), {}, noise(300, 1), {}};
  Bytes stream;
  for (const Bytes& frame : frames) {
    append(stream, bytes_of(frame_header(FrameKind(Channel::store), frame.size())));
    append(stream, frame);
  }
  for (std::size_t piece = 1; piece <= stream.size(); ++piece) {
    std::vector<Arrival> found;
    ASSERT_TRUE(read_frames(stream, piece, found));
    const auto body = [](const Arrival& frame) { return frame.body.view(); };
    ASSERT_TRUE(std::ranges::equal(found, frames, std::ranges::equal, body)) << piece;
  }
}

TEST(FrameReader, RefusesAnOversizedFrameOrAnUnknownKindFromItsHeader) {
  std::vector<Arrival> found;
  EXPECT_TRUE(read_frames(bytes_of(frame_header(FrameKind(0), frame_bytes_max)), 4, found));
  EXPECT_FALSE(read_frames(bytes_of(frame_header(FrameKind(0), frame_bytes_max + 1)), 4, found));
  EXPECT_FALSE(read_frames(bytes_of(frame_header(FrameKind(9), 0)), 4, found));
}

}  // namespace
}  // namespace tidewright::platform

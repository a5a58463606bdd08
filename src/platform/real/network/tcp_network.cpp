#include "platform/real/network/tcp_network.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <map>
#include <random>
#include <unordered_map>
#include <unordered_set>

#include "platform/backoff.hpp"
#include "platform/real/files.hpp"
#include "platform/real/loop_core.hpp"
#include "platform/real/network/dial_queue.hpp"
#include "platform/real/network/listener.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;
using Stage = Connection::Stage;
using Ending = Connection::Ending;

// A refusal costs two packets, and its process may be back at any moment. Silence may be a full link.
constexpr Backoff after_refusals{25ms, 1s}, after_silences{100ms, 4s};
constexpr Backoff handshake_timeout{Stream::timeout_min, 20s};
constexpr unsigned stranger_ticks_max = 5;
constexpr unsigned handshake_ticks_max = 40;  // a paused peer is waited for, and not dialled again and again
// The dialler closes first, as a rule: a client knows whether it still awaits an answer.
constexpr unsigned dialled_quiet_ticks_max = 45, accepted_quiet_ticks_max = 60;
// With more connections than this, the quietest are closed much sooner.
constexpr std::size_t connections_wanted_max = 150;
constexpr unsigned crowded_node_ticks = 2, crowded_client_ticks = 10;
// For all readers together. Beyond the first, each of them seems to have a long queue, and is told to wait.
constexpr std::size_t readers_bytes_wanted_max = 16 * MiB, readers_bytes_max = 32 * MiB;

// Most of a node's descriptors are left for its files, workers and peers.
std::size_t readers_max() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 4, 1, 512);
}

// A peer's words, for one line of a log.
std::string printable(const std::string& text) {
  std::string shown = text.substr(0, 100);
  std::ranges::replace_if(
      shown, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return shown;
}

// All that concerns one peer.
struct Link {
  std::string address;                   // empty for a client
  std::shared_ptr<Outbox> outbox;        // made with the first frame, since many peers are only named
  std::vector<Connection*> connections;  // oldest first; several only while one replaces another
  bool flush_due = false;
  bool awaits_dial = false;             // in the DialQueue
  unsigned refusals = 0, silences = 0;  // of dials, in a row; one of them is 0
  Instant resting_until{};              // after the last of those

  // The newest is the likeliest to be alive: the peer may have dialled because it lost the others.
  Connection* writer() const {
    const auto found = std::find_if(connections.rbegin(), connections.rend(),
                                    [](const Connection* each) { return each->stage() == Stage::open; });
    return found == connections.rend() ? nullptr : *found;
  }
  std::size_t queued_bytes() const {
    std::size_t bytes = outbox ? outbox->bytes() : 0;
    for (const Connection* connection : connections) bytes += connection->unsent_bytes();
    return bytes;
  }
  bool needs_dial() const { return outbox && !outbox->empty() && !address.empty() && !open_or_opening(); }
  bool open_or_opening() const {
    return std::ranges::any_of(connections,
                               [](const Connection* each) { return each->stage() <= Stage::open; });
  }
};

class TcpNetwork final : public Network, Connection::Owner {
 public:
  TcpNetwork(EventLoop& loop, const Credentials& credentials, const std::string& address, spdlog::logger* log,
             const NetworkSettings& settings)
      : loop_(loop),
        log_(log),
        tick_(settings.tick),
        on_other_version_(settings.on_other_version),
        clock_(make_clock(loop)),
        ticker_(clock_->alarm([this] { tick(); })),
        pump_(loop, credentials, {settings.version, address}, settings.threads),
        listener_(pump_, std::bind_front(&TcpNetwork::adopt, this)),
        self_(address.empty() ? 0 : peer(address)) {}

  ~TcpNetwork() override {
    for (const auto& connection : connections_) connection->abandon();
    pump_.stop();
  }

  Result<> open_port(const Address& address) { return listener_.listen(address); }

  void listen(Channel channel, Receiver& receiver) override { receivers_[std::size_t(channel)] = &receiver; }

  Peer peer(std::string_view address) override {
    if (const auto found = nodes_.find(address); found != nodes_.end()) return found->second;
    links_[++last_peer_].address = address;
    return nodes_[std::string(address)] = last_peer_;
  }

  bool send(Peer to, Channel channel, Bytes frame) override {
    return send_pieces(to, channel, std::move(frame), {});
  }

  bool send_pieces(Peer to, Channel channel, Bytes head, std::vector<SharedView> pieces) override {
    Frame frame{FrameKind(channel), std::move(head), std::move(pieces)};
    if (frame.size() > frame_bytes_max) return false;
    const auto found = links_.find(to);
    if (found == links_.end()) return false;
    Link& link = found->second;
    if (link.connections.empty() && clock_->now() < link.resting_until) return false;
    if (readers_.contains(to) && queued_for_readers() >= readers_bytes_max) return false;
    if (!link.outbox)
      link.outbox = std::make_shared<Outbox>(link.address.empty() ? for_clients_ : for_nodes_);
    if (!link.outbox->push(std::move(frame))) return false;
    flush_soon(to, link);
    return true;
  }

  SharedView keep(ByteView part) const override {
    return delivering_ ? delivering_->keep(part) : Network::keep(part);
  }

  bool refuses(Peer peer) const override {
    const auto found = links_.find(peer);
    return found != links_.end() && found->second.refusals > 0;
  }

  Duration round_trip(Peer peer) override {
    const std::optional<Stream::Flow> flow = flow_to(peer);
    return flow ? flow->round_trip : std::ranges::min(greeted_round_trips_);
  }

  bool is_leaving(Peer to) override { return flow_to(to).value_or(Stream::Flow()).is_leaving; }

  std::size_t queued_bytes(Peer to) const override {
    const auto found = links_.find(to);
    if (found == links_.end()) return 0;
    const std::size_t shared = readers_.contains(to) ? queued_for_readers() : 0;
    return shared >= readers_bytes_wanted_max ? shared : found->second.queued_bytes();
  }

  std::size_t queued_on(Peer to, Channel channel) const override {
    const auto found = links_.find(to);
    return found == links_.end() || !found->second.outbox ? 0 : found->second.outbox->bytes(channel);
  }

  bool heard_from(Peer from) override {
    const auto found = links_.find(from);
    if (found == links_.end()) return false;
    bool heard = false;
    for (Connection* connection : found->second.connections) heard |= connection->take_heard();
    return heard;
  }

  Duration slowest_frame() override { return pump_.slowest_frame.exchange({}); }
  std::uint64_t frames_sent() const override { return pump_.frames_sent; }
  std::uint64_t bytes_sent() const override { return pump_.bytes_sent; }

 private:
  std::shared_ptr<Connection> adopt(std::shared_ptr<boost::asio::io_context> io) {
    Connection::Owner& owner = *this;
    auto connection = std::make_shared<Connection>(owner, pump_, std::move(io));
    connections_.insert(connection);
    if (!ticker_->is_set()) ticker_->set(tick_);
    return connection;
  }

  std::optional<Stream::Flow> flow_to(Peer peer) const {
    const auto found = links_.find(peer);
    if (found == links_.end() || found->second.connections.empty()) return std::nullopt;
    const Connection* writer = found->second.writer();
    return (writer != nullptr ? writer : found->second.connections.back())->flow();
  }

  void flush_soon(Peer to, Link& link) {
    if (std::exchange(link.flush_due, true)) return;
    if (to == self_) return loop_.post(lifetime_.guard([this] { deliver_to_self(); }));
    if (flush_due_.empty()) {
      loop_.core().at_end_of_turn.emplace_back(lifetime_.guard([this] {
        for (const Peer due : std::exchange(flush_due_, {})) flush(due);
      }));
    }
    flush_due_.push_back(to);
  }

  void deliver_to_self() {
    Link& link = links_.at(self_);
    link.flush_due = false;
    const std::shared_ptr<Outbox> waiting = std::move(link.outbox);
    while (auto frame = waiting->pop()) {
      for (const SharedView& piece : frame->pieces) append(frame->head, piece.view());
      deliver(self_, Channel(frame->kind), SharedView(std::move(frame->head)), &Receiver::on_frame);
    }
  }

  void deliver(Peer from, Channel channel, const SharedView& frame, void (Receiver::*take)(Peer, ByteView)) {
    delivering_ = &frame;
    if (Receiver* receiver = receivers_[std::size_t(channel)]) (receiver->*take)(from, frame.view());
    delivering_ = nullptr;
  }

  void flush(Peer to) {
    auto found = links_.find(to);
    if (found == links_.end()) return;
    Link& link = found->second;
    link.flush_due = false;
    if (link.needs_dial() && !std::exchange(link.awaits_dial, true)) dials_.add(to, link.silences > 0);
    dial_waiting();
    // Flushing may close a connection, and a client's link goes with its only connection.
    const Connection* writer = link.writer();
    for (Connection* connection : std::vector(link.connections)) {
      connection->flush(connection == writer ? link.outbox : nullptr);
    }
  }

  void dial_waiting() {
    while (const std::optional<Peer> to = dials_.next()) {
      Link& link = links_.at(*to);
      link.awaits_dial = false;
      if (link.needs_dial()) dial(*to, link);
      // A client asks many nodes at once, and takes one that has not answered in a moment for absent.
      if (self_ == 0 || !link.open_or_opening() || link.writer() != nullptr) dials_.release(*to);
    }
  }

  void dial(Peer to, Link& link) {
    const auto address = Address::parse(link.address);
    if (!address) return give_up(to, link, Ending::refused);
    const auto connection = adopt(pump_.choose_io());
    connection->peer = to;
    link.connections.push_back(connection.get());
    connection->dial(*address, listener_.ip(), handshake_timeout.after(link.silences, random_()));
  }

  void wants_flush(Connection& connection) override {
    flush_soon(connection.peer, links_.at(connection.peer));
  }

  bool on_hello(Connection& connection, const Hello& hello) override {
    const Hello& own = pump_.hello;
    if (hello.version != own.version) {
      if (on_other_version_) on_other_version_(printable(hello.version), own.version);
      return refuse(hello, "it speaks version " + printable(hello.version) + ", and we " + own.version);
    }
    if (connection.dialled()) {
      const std::string& dialled = links_.at(connection.peer).address;
      if (hello.address != dialled) return refuse(hello, "it answered in place of " + dialled);
    } else {
      if (connection.peer_may_only_read() && !hello.address.empty())
        return refuse({}, "a reader posed as a node");
      if (hello.address == own.address) return refuse(hello, "that is our own address");
      connection.peer = hello.address.empty() ? ++last_peer_ : peer(hello.address);
      links_[connection.peer].connections.push_back(&connection);
      if (connection.peer_may_only_read()) admit_reader(connection);
    }
    Link& link = links_.at(connection.peer);
    link.refusals = link.silences = 0;
    link.resting_until = {};
    dials_.release(connection.peer);
    greeted_round_trips_ = {greeted_round_trips_[1], connection.flow().value_or(Stream::Flow()).round_trip};
    keep_one_connection(link);
    flush_soon(connection.peer, link);
    return true;
  }

  // The quietest makes room, and dials again when it has more to ask.
  void admit_reader(Connection& connection) {
    const auto quiet_ticks = [](const auto& reader) { return reader.second->quiet_ticks(); };
    while (readers_.size() >= readers_max())
      std::ranges::max_element(readers_, {}, quiet_ticks)->second->close();
    readers_[connection.peer] = &connection;
  }

  std::size_t queued_for_readers() const {
    std::size_t bytes = 0;
    for (const auto& [reader, connection] : readers_) bytes += links_.at(reader).queued_bytes();
    return bytes;
  }

  bool refuse(const Hello& hello, const std::string& reason) {
    if (log_ && clock_->now() >= next_complaint_) {
      log_->warn("refused {}: {}", hello.address.empty() ? "a client" : printable(hello.address), reason);
      next_complaint_ = clock_->now() + 10s;
    }
    return false;
  }

  // When both have dialled, the greater address gives up its own connection. Only one side decides,
  // so the two can never close one each.
  void keep_one_connection(const Link& link) const {
    Connection *dialled = nullptr, *accepted = nullptr;
    for (Connection* connection : link.connections) {
      if (connection->stage() != Stage::open) continue;
      Connection* older = std::exchange(connection->dialled() ? dialled : accepted, connection);
      if (older) older->retire();
    }
    if (dialled && accepted && pump_.hello.address > link.address) dialled->retire();
  }

  void on_frame(Connection& connection, Channel channel, const SharedView& frame) override {
    deliver(connection.peer, channel, frame,
            connection.peer_may_only_read() ? &Receiver::on_readers_frame : &Receiver::on_frame);
  }

  void on_closed(Connection& connection, Ending ending) override {
    connections_.erase(connection.shared_from_this());
    if (connection.peer == 0) return;
    Link& link = links_.at(connection.peer);
    std::erase(link.connections, &connection);
    if (link.address.empty()) {
      readers_.erase(connection.peer);
      links_.erase(connection.peer);
      report_broken(connection.peer);
    } else if (ending == Ending::clean || link.open_or_opening()) {
      flush_soon(connection.peer, link);
    } else {
      give_up(connection.peer, link, ending);
      dials_.release(connection.peer);
      flush_soon(connection.peer, link);  // so that the next peer is dialled
    }
  }

  void give_up(Peer to, Link& link, Ending ending) {
    if (link.outbox) link.outbox->clear();
    if (ending == Ending::refused) {
      link.silences = 0;
      link.resting_until = clock_->now() + after_refusals.after(link.refusals++, random_());
    } else if (ending == Ending::unanswered) {
      link.refusals = 0;
      link.resting_until = clock_->now() + after_silences.after(link.silences++, random_());
    }
    report_broken(to);
  }

  void report_broken(Peer broken) {
    loop_.post(lifetime_.guard([this, broken] {
      for (auto receiver = receivers_.begin(); receiver != receivers_.end(); ++receiver) {
        const bool told = std::find(receivers_.begin(), receiver, *receiver) != receiver;
        if (*receiver && !told) (*receiver)->on_broken(broken);
      }
    }));
  }

  static unsigned patience_ticks(const Connection& connection) {
    if (connection.stage() == Stage::open) {
      return connection.dialled() ? dialled_quiet_ticks_max : accepted_quiet_ticks_max;
    }
    const bool stranger = connection.stage() == Stage::stranger && !connection.dialled();
    return stranger ? stranger_ticks_max : handshake_ticks_max;
  }

  void tick() {
    std::vector<std::pair<unsigned, Connection*>> open;  // with how long each has been quiet
    for (const auto& connection : std::vector(connections_.begin(), connections_.end())) {
      connection->tick();
      if (connection->quiet_ticks() > patience_ticks(*connection)) {
        connection->stage() == Stage::open ? connection->retire() : connection->time_out();
      } else if (connection->stage() == Stage::open) {
        open.emplace_back(connection->quiet_ticks(), connection.get());
      }
    }
    thin_out(std::move(open));
    dials_.tick();
    dial_waiting();
    if (!connections_.empty()) ticker_->set(tick_);
  }

  void thin_out(std::vector<std::pair<unsigned, Connection*>> open) {
    if (self_ == 0 || open.size() <= connections_wanted_max) return;
    std::ranges::sort(open, std::greater());
    open.resize(open.size() - connections_wanted_max);
    for (const auto& [quiet_ticks, connection] : open) {
      const bool client = links_.at(connection->peer).address.empty();
      if (quiet_ticks > (client ? crowded_client_ticks : crowded_node_ticks)) connection->retire();
    }
  }

  EventLoop& loop_;
  spdlog::logger* log_;
  Duration tick_;
  OnOtherVersion on_other_version_;
  std::unique_ptr<Clock> clock_;
  std::unique_ptr<Alarm> ticker_;
  Pump pump_;
  Listener listener_;
  std::array<Receiver*, channel_count> receivers_{};
  const SharedView* delivering_ = nullptr;
  std::unordered_set<std::shared_ptr<Connection>> connections_;
  // Apart, so that slow readers cost other nodes nothing.
  const Outbox::Total for_nodes_ = std::make_shared<std::atomic<std::size_t>>(0),
                      for_clients_ = std::make_shared<std::atomic<std::size_t>>(0);
  std::unordered_map<Peer, Link> links_;
  DialQueue dials_;
  std::array<Duration, 2> greeted_round_trips_{};    // of the last connections to open
  std::minstd_rand random_{std::random_device()()};  // for jitter
  std::map<std::string, Peer, std::less<>> nodes_;
  std::map<Peer, Connection*> readers_;
  Peer last_peer_ = 0;
  Peer self_;  // 0 in a client
  std::vector<Peer> flush_due_;
  Instant next_complaint_{};
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Network>> make_tcp_network(EventLoop& loop, const Credentials& credentials,
                                                  const std::string& address, spdlog::logger* log,
                                                  const NetworkSettings& settings) {
  allow_many_descriptors();
  auto network = std::make_unique<TcpNetwork>(loop, credentials, address, log, settings);
  if (!address.empty()) {
    TW_TRY(Address::parse(address).and_then([&](const Address& own) { return network->open_port(own); }));
  }
  return network;
}

Result<std::unique_ptr<Network>> make_node_network(EventLoop& loop, const ClusterFile& cluster,
                                                   const std::string& address, spdlog::logger& log,
                                                   std::size_t threads) {
  TW_TRY(Address::parse(address));
  return make_tcp_network(loop, cluster.credentials, address, &log, {.threads = threads});
}

std::unique_ptr<Network> make_client_network(EventLoop& loop, const ClusterFile& cluster,
                                             OnOtherVersion on_other_version) {
  return make_tcp_network(loop, cluster.credentials, "", nullptr,
                          {.on_other_version = std::move(on_other_version)})
      .value();
}

}  // namespace tidewright::platform

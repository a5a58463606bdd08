#include "sim/world/network.hpp"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "base/result.hpp"

namespace tidewright::sim {
namespace {

constexpr platform::Peer first_client_peer = platform::Peer{1} << 32;
constexpr Duration refusal_memory = 100ms;
constexpr Duration loopback_latency = 30us;
constexpr Duration first_retransmission = 200ms;

}  // namespace

Fabric::Fabric(Scheduler& scheduler, const NetworkConditions& conditions, Dice dice)
    : scheduler_(scheduler), conditions_(conditions), dice_(dice) {}

std::size_t Fabric::machine_at(std::string_view address) {
  if (const auto found = machines_.find(address); found != machines_.end()) return found->second;
  sockets_.emplace_back();
  return machines_[std::string(address)] = sockets_.size() - 1;
}

void Fabric::mend(std::size_t from, std::size_t to) {
  if (const auto found = cuts_.find({from, to}); found != cuts_.end()) cuts_.erase(found);
}

void Fabric::put_behind(Tunnel tunnel, const std::vector<std::size_t>& machines) {
  const auto shared = std::make_shared<Tunnel>(tunnel);
  for (const std::size_t machine : machines) sockets_[machine].tunnel = shared;
}

Duration Fabric::pass(std::size_t from, std::size_t to, std::size_t packets) {
  Tunnel *const out = sockets_[from].tunnel.get(), *const in = sockets_[to].tunnel.get();
  if (out == in) return {};
  const Duration now = scheduler_.now();
  return (out ? out->pass(Tunnel::Way::out, packets, now) : 0s) +
         (in ? in->pass(Tunnel::Way::in, packets, now) : 0s);
}

struct Network::Frame {
  Channel channel;
  Bytes bytes;
  std::size_t size;  // as weighed
};

struct Network::Connection {
  struct End {
    Network* network = nullptr;  // null if nobody answered
    std::size_t machine = 0;
    Peer calls_the_other = 0;
    std::size_t unhandled_bytes = 0;  // of what this end sent
    std::array<std::size_t, platform::channel_count> unhandled_on{};
    std::array<Duration, platform::channel_count> last_arrival{};
    std::vector<Frame> stalled;
    bool heard = false;  // by the other end, since it last asked
  };
  std::array<End, 2> ends;
  bool open = true;
  Duration last_used{}, ready_at{};  // the latter, once its handshake is through
  Duration round_trip{};             // in tunnels, as last measured

  End& end_of(const Network* network) { return ends[ends[0].network == network ? 0 : 1]; }
  End& other_than(const Network* network) { return ends[ends[0].network == network ? 1 : 0]; }
};

Network::Network(Fabric& fabric, EventLoop& loop, std::size_t machine, bool listens)
    : fabric_(fabric), loop_(loop), machine_(machine), listens_(listens) {
  if (listens) fabric_.sockets_[machine].listener = this;
}

void Network::listen(Channel channel, Receiver& receiver) {
  receivers_[static_cast<std::size_t>(channel)] = &receiver;
}

bool Network::send(Peer to, Channel channel, Bytes frame) {
  TW_CHECK(frame.size() <= platform::frame_bytes_max);
  const SharedConnection connection = loop_.stopped() ? nullptr : connect(to);
  if (!connection) return false;
  const NetworkConditions& conditions = fabric_.conditions_;
  if (queued_bytes(to) >= conditions.queue_bytes_max) return false;
  const std::size_t size = fabric_.weigh ? fabric_.weigh(channel, frame) : frame.size();
  ++traffic_.frames_sent[static_cast<std::size_t>(channel)];
  traffic_.bytes_sent[static_cast<std::size_t>(channel)] += size;
  loop_.spend((conditions.frame_cpu + scaled(1ns, size * conditions.byte_cpu_ns)) / 2);
  // A job's definition may name temporary files, so control's frames count only by their size.
  const std::size_t bytes_noted = channel == Channel::control ? 0 : frame.size();
  fabric_.scheduler_.note(XXH3_64bits_withSeed(frame.data(), bytes_noted, to << 32 | frame.size()));
  if (fabric_.tap && !fabric_.tap(machine_, connection->other_than(this).machine, channel, frame))
    return true;
  if (!fabric_.dice_.chance(conditions.loss_chance)) transmit(connection, {channel, std::move(frame), size});
  return true;
}

Network::SharedConnection Network::connect(Peer to) {
  if (const auto found = connections_.find(to); found != connections_.end()) return found->second;
  if (to >= first_client_peer) return nullptr;  // only a client can make its connection
  TW_CHECK(to > 0 && to <= fabric_.sockets_.size());
  if (refuses(to)) return nullptr;

  Network* const listener = fabric_.sockets_[to - 1].listener;
  const auto connection = std::make_shared<Connection>();
  connection->ends[0] = {this, machine_, to};
  connection->ends[1] = {listener, to - 1,
                         listens_ ? machine_ + 1 : first_client_peer + fabric_.client_connections_++};
  const std::size_t there = to - 1;
  if (fabric_.is_open(machine_, there)) {
    connection->round_trip = fabric_.pass(machine_, there, Tunnel::handshake_packets) +
                             fabric_.pass(there, machine_, Tunnel::handshake_packets);
    connection->ready_at = fabric_.scheduler_.now() + 2 * connection->round_trip;
  }
  // A new connection takes the place of one that the listener has not yet found to be dead.
  if (listener && listener != this) {
    const Peer self = connection->ends[1].calls_the_other;
    const auto old = listener->connections_.find(self);
    if (old != listener->connections_.end()) listener->reset(old->second);
    listener->connections_[self] = connection;
  }
  return connections_[to] = connection;
}

void Network::transmit(const SharedConnection& connection, Frame frame) {
  const NetworkConditions& conditions = fabric_.conditions_;
  const auto lane = static_cast<std::size_t>(frame.channel);
  const Duration now = fabric_.scheduler_.now();
  Connection::End& mine = connection->end_of(this);
  Network* const other = connection->other_than(this).network;
  connection->last_used = now;
  mine.unhandled_bytes += frame.size;
  mine.unhandled_on[static_cast<std::size_t>(frame.channel)] += frame.size;
  traffic_.queued_bytes += frame.size;
  traffic_.queued_bytes_peak = std::max(traffic_.queued_bytes_peak, traffic_.queued_bytes);

  Duration arrival = now + loop_.ahead();
  if (other != this) {
    // A frame waits for those of its own and earlier channels, and holds up those of later ones.
    const auto on_wire = [&](const Network& end) {
      return scaled(1s, frame.size / conditions.bytes_per_second * end.loop_.cores().usual().link);
    };
    for (std::size_t later = lane; later < platform::channel_count; ++later) {
      wire_free_at_[later] = std::max(wire_free_at_[later], arrival) + on_wire(*this);
    }
    arrival = wire_free_at_[lane];
    if (other && frame.channel != Channel::control) {
      other->inlet_free_at_ = std::max(other->inlet_free_at_, now) + on_wire(*other);
      arrival = std::max(arrival, other->inlet_free_at_);
    }
    arrival += time_on_the_way(other, scaled(1ns, frame.size * conditions.aside_byte_ns[lane]));
  }
  // Behind a cut, a connection sends next to nothing. What it has kept passes the tunnel afterwards.
  if (const std::size_t there = connection->other_than(this).machine; fabric_.is_open(machine_, there)) {
    const Duration wait = fabric_.pass(machine_, there, Tunnel::packets_of(frame.size));
    connection->round_trip = wait + fabric_.pass(there, machine_, 1);
    arrival += std::max(wait, connection->ready_at - now);
    if (conditions.unacknowledged_max > 0s && connection->round_trip > conditions.unacknowledged_max)
      fabric_.scheduler_.after(conditions.unacknowledged_max, [this, connection] { reset(connection); });
  }
  arrival = mine.last_arrival[lane] = std::max(arrival, mine.last_arrival[lane]);
  if (fabric_.dice_.chance(conditions.reorder_chance)) arrival += fabric_.dice_.any_scale(1ms, 2s);
  fabric_.scheduler_.after(arrival - now, [this, connection, frame = std::move(frame)]() mutable {
    arrive(connection, std::move(frame));
  });
}

Duration Network::time_on_the_way(const Network* other, Duration aside) {
  const NetworkConditions& conditions = fabric_.conditions_;
  const Duration latency = conditions.latency + fabric_.dice_.between(Duration{}, conditions.jitter);
  if (other == nullptr || conditions.tunnel_cpu + aside == Duration{}) return latency;
  Cores &here = loop_.cores(), &there = other->loop_.cores();
  const Duration now = fabric_.scheduler_.now(), cpu = aside + conditions.tunnel_cpu;
  if (&here == &there) return loopback_latency + here.work_aside(now, 2 * aside);
  return here.work_aside(now, cpu) + latency + there.work_aside(now, cpu);
}

void Network::arrive(const SharedConnection& connection, Frame frame) {
  if (!connection->open) return;
  std::vector<Frame>& stalled = connection->end_of(this).stalled;
  const std::size_t there = connection->other_than(this).machine;
  if (stalled.empty() && fabric_.is_open(machine_, there) && fabric_.sockets_[there].powered) {
    return hand_over(connection, std::move(frame));
  }
  stalled.push_back(std::move(frame));
  if (stalled.size() > 1) return;
  const Duration shipped = fabric_.conditions_.unacknowledged_max;
  retransmit(connection, first_retransmission, shipped > 0s ? shipped : fabric_.dice_.any_scale(1s, 30s));
}

void Network::retransmit(const SharedConnection& connection, Duration backoff, Duration patience) {
  fabric_.scheduler_.after(backoff, [=, this] {
    if (!connection->open) return;
    const std::size_t there = connection->other_than(this).machine;
    if (fabric_.is_open(machine_, there) && fabric_.sockets_[there].powered) {
      fabric_.pass(machine_, there, Tunnel::handshake_packets);
      for (Frame& frame : std::exchange(connection->end_of(this).stalled, {})) {
        if (connection->open) hand_over(connection, std::move(frame));
      }
    } else if (patience <= backoff) {
      reset(connection);
    } else {
      retransmit(connection, std::min<Duration>(2 * backoff, 4s), patience - backoff);
    }
  });
}

void Network::hand_over(const SharedConnection& connection, Frame frame) {
  const Connection::End& theirs = connection->other_than(this);
  Network* const other = theirs.network;
  if (!other || other->loop_.stopped()) {
    if (!fabric_.sockets_[theirs.machine].listener) {
      refused_until_[connection->end_of(this).calls_the_other] = fabric_.scheduler_.now() + refusal_memory;
    }
    return reset(connection);
  }
  other->loop_.deliver([this, other, connection, frame = std::move(frame)] {
    if (!connection->open) return;
    const NetworkConditions& conditions = fabric_.conditions_;
    const auto lane = static_cast<std::size_t>(frame.channel);
    connection->end_of(this).unhandled_bytes -= frame.size;
    connection->end_of(this).unhandled_on[lane] -= frame.size;
    connection->end_of(this).heard = true;
    traffic_.queued_bytes -= frame.size;
    ++other->traffic_.frames_received[lane];
    other->traffic_.bytes_received[lane] += frame.size;
    other->loop_.spend((conditions.frame_cpu + scaled(1ns, frame.size * conditions.byte_cpu_ns)) / 2);
    if (Receiver* receiver = other->receivers_[lane]) {
      receiver->on_frame(connection->end_of(other).calls_the_other, frame.bytes);
    }
  });
}

void Network::reset(SharedConnection connection) {
  if (!std::exchange(connection->open, false)) return;
  Network* const other = connection->other_than(this).network;
  forget(connection, {});
  if (!other || other == this) return;
  other->forget(connection, fabric_.conditions_.latency);
}

void Network::forget(const SharedConnection& connection, Duration noticed_after) {
  Connection::End& mine = connection->end_of(this);
  traffic_.queued_bytes -= mine.unhandled_bytes;
  mine.stalled.clear();
  connections_.erase(mine.calls_the_other);
  loop_.after(noticed_after, [this, peer = mine.calls_the_other] {
    for (Receiver* receiver : receivers_) {
      if (receiver) receiver->on_broken(peer);
    }
  });
}

void Network::reset_connections(double chance) {
  for (const auto& [peer, connection] : std::map(connections_)) {
    if (fabric_.dice_.chance(chance)) reset(connection);
  }
}

void Network::stop() {
  if (listens_) fabric_.sockets_[machine_].listener = nullptr;
  for (const auto& [peer, connection] : connections_) {
    const Connection::End& theirs = connection->other_than(this);
    if (!fabric_.sockets_[machine_].powered || !fabric_.is_open(machine_, theirs.machine)) {
      // A kernel that has bytes waiting for a closed window probes it, and so learns of the death.
      if (theirs.network && theirs.network->queued_bytes(theirs.calls_the_other) > 0) {
        fabric_.scheduler_.after({},
                                 [other = theirs.network, dead = connection] { other->arrive(dead, {}); });
      }
      continue;
    }
    // What it had already written may yet arrive, ahead of the reset.
    const Duration delay = fabric_.dice_.between(Duration{}, 4 * fabric_.conditions_.latency);
    fabric_.scheduler_.after(delay, [this, dead = connection] { reset(dead); });
  }
}

bool Network::refuses(Peer peer) const {
  const auto refused = refused_until_.find(peer);
  return refused != refused_until_.end() && fabric_.scheduler_.now() < refused->second;
}

Duration Network::round_trip(Peer peer) {
  if (const auto found = connections_.find(peer); found != connections_.end())
    return found->second->round_trip;
  const std::shared_ptr<Tunnel>& own = fabric_.sockets_[machine_].tunnel;
  return own ? own->round_trip(fabric_.scheduler_.now()) : 0s;
}

std::size_t Network::queued_bytes(Peer to) const {
  const auto found = connections_.find(to);
  if (found == connections_.end()) return 0;
  const std::size_t unhandled = found->second->end_of(this).unhandled_bytes;
  return unhandled - std::min(unhandled, fabric_.conditions_.socket_bytes);
}

std::size_t Network::queued_on(Peer to, Channel channel) const {
  const auto found = connections_.find(to);
  if (found == connections_.end()) return 0;
  return std::min(found->second->end_of(this).unhandled_on[static_cast<std::size_t>(channel)],
                  queued_bytes(to));
}

// Frames take turns on a wire here, but TCP shares it, so all that are on their way are arriving.
bool Network::heard_from(Peer from) {
  const auto found = connections_.find(from);
  if (found == connections_.end()) return false;
  Connection::End& theirs = found->second->other_than(this);
  const bool arriving = fabric_.scheduler_.now() < std::ranges::max(theirs.last_arrival) &&
                        theirs.stalled.empty() && fabric_.is_open(theirs.machine, machine_) &&
                        fabric_.sockets_[theirs.machine].powered;
  return std::exchange(theirs.heard, false) || arriving;
}

std::uint64_t Network::bytes_sent() const {
  return std::accumulate(traffic_.bytes_sent.begin(), traffic_.bytes_sent.end(), std::uint64_t{});
}

std::uint64_t Network::frames_sent() const {
  return std::accumulate(traffic_.frames_sent.begin(), traffic_.frames_sent.end(), std::uint64_t{});
}

std::size_t Network::connections_used_since(Duration time) const {
  return std::ranges::count_if(connections_,
                               [&](const auto& entry) { return entry.second->last_used >= time; });
}

}  // namespace tidewright::sim

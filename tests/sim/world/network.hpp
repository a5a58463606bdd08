// Connections that behave as TCP's do. Frames wait while a path is cut, and then either arrive late
// or are lost in a reset. A dead process refuses, and a machine with no power is silent.
#pragma once

#include <map>
#include <set>

#include "platform/network.hpp"
#include "sim/world/conditions.hpp"
#include "sim/world/event_loop.hpp"
#include "sim/world/tunnel.hpp"

namespace tidewright::sim {

class Network;

// What lies between the machines, which it knows by number.
class Fabric {
 public:
  Fabric(Scheduler& scheduler, const NetworkConditions& conditions, Dice dice);

  // The number of the machine with this address, which need not exist yet.
  std::size_t machine_at(std::string_view address);
  void set_power(std::size_t machine, bool on) { sockets_[machine].powered = on; }

  // Cuts are one-way, and add up: a path is open once each of its cuts is mended.
  void cut(std::size_t from, std::size_t to) { cuts_.insert({from, to}); }
  void mend(std::size_t from, std::size_t to);
  void mend_all() { cuts_.clear(); }
  bool is_open(std::size_t from, std::size_t to) const { return !cuts_.contains({from, to}); }
  // From now on, all that these machines and the others send each other passes the tunnel. So do their dials.
  void put_behind(Tunnel tunnel, const std::vector<std::size_t>& machines);

  // Sees each frame as it is sent. It may change the frame, and drops it by returning false.
  std::function<bool(std::size_t from, std::size_t to, platform::Channel, Bytes& frame)> tap;
  // The size that a frame is taken to have, if it stands for a larger one.
  std::function<std::size_t(platform::Channel, ByteView frame)> weigh;

 private:
  friend class Network;
  struct Socket {
    Network* listener = nullptr;
    bool powered = true;
    std::shared_ptr<Tunnel> tunnel;
  };

  // The time that those wait in the tunnels between two machines.
  Duration pass(std::size_t from, std::size_t to, std::size_t packets);

  Scheduler& scheduler_;
  const NetworkConditions& conditions_;
  Dice dice_;
  std::map<std::string, std::size_t, std::less<>> machines_;
  std::vector<Socket> sockets_;
  std::multiset<std::pair<std::size_t, std::size_t>> cuts_;
  std::uint64_t client_connections_ = 0;
};

// One process's connections.
class Network : public platform::Network {
 public:
  using Peer = platform::Peer;
  using Channel = platform::Channel;
  struct Traffic {
    std::array<std::uint64_t, platform::channel_count> frames_sent{}, frames_received{};
    std::array<std::uint64_t, platform::channel_count> bytes_sent{}, bytes_received{};
    std::size_t queued_bytes = 0, queued_bytes_peak = 0;  // sent, and not yet handled by the peer
  };

  // A process that does not listen is a client.
  Network(Fabric& fabric, EventLoop& loop, std::size_t machine, bool listens);

  void listen(Channel channel, Receiver& receiver) override;
  Peer peer(std::string_view address) override { return fabric_.machine_at(address) + 1; }
  bool send(Peer to, Channel channel, Bytes frame) override;
  bool refuses(Peer peer) const override;
  Duration round_trip(Peer peer) override;
  std::size_t queued_bytes(Peer to) const override;
  std::size_t queued_on(Peer to, platform::Channel channel) const override;
  bool heard_from(Peer from) override;
  std::uint64_t frames_sent() const override;
  std::uint64_t bytes_sent() const override;

  // Breaks each connection with this chance, and loses what is in it.
  void reset_connections(double chance = 1);
  // The process died. Its peers are told, unless its machine has no power.
  void stop();
  const Traffic& traffic() const { return traffic_; }
  std::size_t connections_used_since(Duration time) const;

 private:
  struct Connection;
  struct Frame;
  using SharedConnection = std::shared_ptr<Connection>;

  SharedConnection connect(Peer to);
  void transmit(const SharedConnection& connection, Frame frame);
  Duration time_on_the_way(const Network* other, Duration aside);
  void arrive(const SharedConnection& connection, Frame frame);
  void retransmit(const SharedConnection& connection, Duration backoff, Duration patience);
  void hand_over(const SharedConnection& connection, Frame frame);
  void reset(SharedConnection connection);
  void forget(const SharedConnection& connection, Duration noticed_after);

  Fabric& fabric_;
  EventLoop& loop_;
  const std::size_t machine_;
  const bool listens_;
  std::array<Receiver*, platform::channel_count> receivers_{};
  std::map<Peer, SharedConnection> connections_;
  std::map<Peer, Duration> refused_until_;
  std::array<Duration, platform::channel_count> wire_free_at_{};
  Duration inlet_free_at_{};
  Traffic traffic_;
};

}  // namespace tidewright::sim

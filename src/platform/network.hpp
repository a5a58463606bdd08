// Frames between holders of the cluster's credentials. Connections are made on the first send,
// shared by both directions and all channels, and closed when idle.
//
// A frame arrives whole or not at all, and at most once. Frames to a peer on one channel nearly
// always keep their order, but no protocol may depend on it, nor on hearing of a loss.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/shared_view.hpp"

namespace tidewright::platform {

// A node's address, or one client's connection, as a number. Never reused within a process.
using Peer = std::uint64_t;

// In order of priority: a waiting frame of an earlier channel is sent first.
enum class Channel : std::uint8_t { control, exchange, wind, store, exports };
constexpr std::size_t channel_count = 5;

constexpr std::size_t frame_bytes_max = 16 * MiB;
// A frame from a client that may only read is cut short here. That leaves enough for a query, and to refuse
// anything else by its kind.
constexpr std::size_t readers_frame_bytes_max = 128 * KiB;

class Network {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void on_frame(Peer from, ByteView frame) = 0;  // the view ends with the call, but see keep()
    // From a client that may only read. It is dropped, unless the receiver knows it to be harmless.
    virtual void on_readers_frame(Peer /*from*/, ByteView /*frame*/) {}
    // A connection was refused or broke, so frames may be lost. Silence is not reported.
    virtual void on_broken(Peer peer) = 0;
  };

  virtual ~Network() = default;
  virtual void listen(Channel channel, Receiver& receiver) = 0;
  // For a receiver that is destroyed before the network is.
  void stop_listening(Channel channel) {
    static struct : Receiver {
      void on_frame(Peer, ByteView) override {}
      void on_broken(Peer) override {}
    } nobody;
    listen(channel, nobody);
  }
  // Frames from the node that listens on "host:port" carry this same number.
  virtual Peer peer(std::string_view address) = 0;
  // False if the frame was dropped at once: a queue is full, or a dial failed a moment ago.
  // A node may send to itself.
  virtual bool send(Peer to, Channel channel, Bytes frame) = 0;
  // The same, for a frame that is `head` and then each of `pieces`. A real network does not copy those, and
  // lets go of them on a thread of its own.
  virtual bool send_pieces(Peer to, Channel channel, Bytes head, std::vector<SharedView> pieces) {
    for (const SharedView& piece : pieces) append(head, piece.view());
    return send(to, channel, std::move(head));
  }
  // Makes any part of the frame that is being delivered outlast on_frame(). A real network shares the frame's
  // buffer, so all of that stays while any part is kept. Other bytes are copied.
  virtual SharedView keep(ByteView part) const { return SharedView().keep(part); }
  // The last dial was turned away, as by a machine whose process has died. A timeout is no refusal.
  virtual bool refuses(Peer /*peer*/) const { return false; }
  // How long the peer's machine has lately taken to acknowledge packets, with its variation. A busy or paused
  // process adds nothing to that, and a full link does. Without a connection, it is that of recent ones.
  virtual std::chrono::nanoseconds round_trip(Peer /*peer*/) { return {}; }
  // The peer's machine is taking bytes, and so many are left that a new frame would wait behind them.
  virtual bool is_leaving(Peer /*to*/) { return false; }
  virtual std::size_t queued_bytes(Peer to) const = 0;
  // The part of that which waits on one channel.
  virtual std::size_t queued_on(Peer to, Channel /*channel*/) const { return queued_bytes(to); }
  // Whether any bytes have come from it since the last call, be they only part of a frame.
  virtual bool heard_from(Peer from) = 0;
  // The longest that a frame from a node has been coming in, since the last call. Time in which nothing came
  // is left out, so a pause or a cut does not look like a slow link.
  virtual std::chrono::nanoseconds slowest_frame() { return {}; }
  // Frames and bytes written to sockets since the process began.
  virtual std::uint64_t frames_sent() const = 0;
  virtual std::uint64_t bytes_sent() const = 0;
};

}  // namespace tidewright::platform

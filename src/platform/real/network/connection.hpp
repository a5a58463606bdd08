// One TCP connection: the TLS handshake, a hello each way, frames, and a goodbye each way.
// Each side reads until the other's goodbye, so closing a healthy connection loses no frame.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>

#include "platform/real/address.hpp"
#include "platform/real/network/frames.hpp"
#include "platform/real/network/tls.hpp"

namespace tidewright::platform {

// What all the connections of a network share. The buffers hold nothing between calls, which is why
// a quiet connection costs so little memory.
struct Commons {
  static constexpr std::size_t batch_bytes = 256 * KiB;  // for one system call

  Commons(const Credentials& credentials, Hello own) : tls(credentials), hello(std::move(own)) {}

  TlsContext tls;
  Hello hello;
  std::uint64_t frames_sent = 0, bytes_sent = 0;
  std::chrono::nanoseconds slowest_frame{};  // see Network
  Bytes record, sealed;
  using Buffer = std::array<std::byte, batch_bytes>;
  std::unique_ptr<Buffer> received = std::make_unique_for_overwrite<Buffer>();
  std::unique_ptr<Buffer> opened = std::make_unique_for_overwrite<Buffer>();
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Tcp = boost::asio::ip::tcp;

  enum class Ending { clean, refused, broken };

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool on_hello(Connection& connection, const Hello& hello) = 0;  // false refuses it
    virtual void on_frame(Connection& connection, Channel channel, ByteView frame) = 0;
    virtual void wants_flush(Connection& connection) = 0;
    // The last call. It may come from inside flush() and close().
    virtual void on_closed(Connection& connection, Ending ending) = 0;
  };

  enum class Stage {
    stranger,  // has shown nothing
    greeting,  // has shown the key
    open,
    retiring,  // takes no more frames to send
    closed,
  };

  Connection(Owner& owner, Commons& commons, Tcp::socket socket);

  // One of these starts it. `source` is the local address to dial from, if it matters.
  void dial(boost::asio::io_context& io, const Address& address, const boost::asio::ip::address& source);
  void accept();

  // Writes until the socket is full, taking frames from `outbox` if there is one.
  void flush(Outbox* outbox);
  void retire();
  void close() { finish(false); }
  void abandon();  // closes it without telling the owner

  Stage stage() const { return stage_; }
  bool dialled() const { return dialled_; }
  bool peer_may_only_read() const { return tls_ && tls_->peer_may_only_read(); }
  std::size_t unsent_bytes() const;

  // Kept for the owner.
  Peer peer = 0;
  unsigned quiet_ticks = 0;  // set to 0 by traffic, once the connection is open
  bool heard = false;        // set by whatever comes in, likewise

 private:
  void connect(const Tcp::endpoint& to, const boost::asio::ip::address& source);
  void await_input();
  void receive();
  void time_frame();
  bool take_in(ByteView received);
  bool on_frame(FrameKind kind, ByteView body);

  bool seal_batch(Outbox* outbox);
  bool begin_frame(Outbox* outbox);
  bool transmit();
  std::optional<std::size_t> send(ByteView bytes);
  void await_room();
  void finish(bool cleanly);

  Owner& owner_;
  Commons& commons_;
  Tcp::socket socket_;
  std::optional<TlsSession> tls_;
  Stage stage_ = Stage::stranger;
  bool dialled_ = false;
  std::size_t handshake_bytes_ = 0;
  FrameReader reader_;
  bool is_of_node_ = false;
  std::chrono::steady_clock::time_point last_arrival_;
  std::chrono::nanoseconds frame_time_{};  // of the one that is coming in
  bool said_hello_ = false, said_goodbye_ = false, heard_goodbye_ = false;
  Bytes body_;  // of the frame that is being sealed
  std::size_t body_sealed_ = 0;
  Bytes unsent_;  // sealed, but the socket was full
};

}  // namespace tidewright::platform

// One connection, as the event loop sees it: the TLS handshake, a hello each way, frames, and a goodbye each
// way. Each side reads until the other's goodbye, so closing a healthy connection loses no frame.
#pragma once

#include <memory>

#include "platform/real/address.hpp"
#include "platform/real/network/stream.hpp"

namespace tidewright::platform {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Tcp = boost::asio::ip::tcp;

  enum class Ending {
    clean,
    refused,     // the handshake was turned away
    unanswered,  // or it timed out
    broken,      // after the handshake
  };

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool on_hello(Connection& connection, const Hello& hello) = 0;  // false refuses it
    virtual void on_frame(Connection& connection, Channel channel, const SharedView& frame) = 0;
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

  Connection(Owner& owner, Pump& pump, std::shared_ptr<boost::asio::io_context> io)
      : owner_(owner), pump_(pump), io_(std::move(io)) {}

  // One of these starts it. `source` is the local address to dial from, if it matters.
  void dial(const Address& address, const boost::asio::ip::address& source, Duration timeout);
  void accept(Tcp::socket socket);

  // Has frames written from `outbox`, or from none any more.
  void flush(std::shared_ptr<Outbox> outbox);
  void retire();
  void close() { finish(Ending::refused); }
  void time_out() { finish(Ending::unanswered); }
  void abandon();  // closes it without telling the owner

  Stage stage() const { return stage_; }
  bool dialled() const { return dialled_; }
  bool peer_may_only_read() const { return peer_may_only_read_; }
  std::size_t unsent_bytes() const { return stream_->unsent_bytes(); }
  std::optional<Stream::Flow> flow() const { return stream_->flow(); }
  bool take_heard() { return stream_->take_heard(); }
  // Traffic sets the count to 0, once the connection is open.
  unsigned quiet_ticks();
  void tick() { quiet_ticks_ = quiet_ticks() + 1; }

  Peer peer = 0;  // kept for the owner

 private:
  void make_stream(Tcp::socket socket);
  void take_news();
  bool on_frame(const Arrival& frame);
  void finish(Ending ending);

  Owner& owner_;
  Pump& pump_;
  std::shared_ptr<boost::asio::io_context> io_;  // the socket's
  std::shared_ptr<Stream> stream_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  Stage stage_ = Stage::stranger;
  bool dialled_ = false, peer_may_only_read_ = false, heard_goodbye_ = false;
  unsigned quiet_ticks_ = 0;
};

}  // namespace tidewright::platform

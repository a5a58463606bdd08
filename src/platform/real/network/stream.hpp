// The bytes of one connection: its socket, its TLS and its framing. All that is done on one of the pump's
// threads, but for the first read. The event loop makes the public calls, and passes only whole frames.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <mutex>

#include "platform/clock.hpp"
#include "platform/real/network/pump.hpp"

namespace tidewright::platform {

class Stream : public std::enable_shared_from_this<Stream> {
 public:
  using Tcp = boost::asio::ip::tcp;

  struct News {
    std::vector<Arrival> frames;  // since it was last asked. It reads nothing after a goodbye.
    bool peer_showed_key = false, peer_may_only_read = false;
    bool said_goodbye = false;
    bool failed = false;     // after those frames
    bool timed_out = false;  // that was for lack of any answer from the peer's machine
  };

  // The kernel gives up on a connection whose data goes unacknowledged for this long, unless it is told
  // otherwise. A peer's kernel acknowledges even when its process is slow, so this tells a cut link from a
  // busy machine.
  static constexpr std::chrono::seconds timeout_min{5};

  // `socket` is of the pump's. `on_news` is called on the loop, perhaps from inside a call to this, and
  // perhaps after close().
  Stream(Pump& pump, Tcp::socket socket, std::function<void()> on_news);

  // One of these starts it. `source` is the local address to dial from, if it matters.
  void connect(const Tcp::endpoint& to, const boost::asio::ip::address& source, Duration timeout);
  void accept();  // what has come already is in the news when it returns

  News take_news();
  // The peer's hello has come.
  void note_greeted(bool by_node, Duration timeout);
  // It says hello by itself. From now on it writes until `outbox`, if there is one, is empty.
  void write_from(std::shared_ptr<Outbox> outbox);
  void say_goodbye();  // after the frame in hand
  void close();

  // What the kernel knows of the link, as in Network. Nothing before the first acknowledgement.
  struct Flow {
    Duration round_trip{};
    bool is_leaving = false;
  };
  std::optional<Flow> flow();
  std::size_t unsent_bytes() const { return unsent_bytes_; }
  // Since the last call, after the peer's hello: whether any bytes came, and whether any came or went.
  bool take_heard() { return heard_.exchange(false); }
  bool take_traffic() { return traffic_.exchange(false); }

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Step = void (Stream::*)();

  // Reading and writing are each a chain of steps, of which one runs at a time.
  void post(Step step);
  void await(Tcp::socket::wait_type readiness, Step step);
  void resume(Step step, bool failed);
  // A call on the socket: the bytes that it moved, 0 if it would block, or nothing if it failed.
  std::optional<std::size_t> transfer(const auto& call);
  void note_error(int number);  // under the lock
  void fail();
  void tell(Lock& lock);

  void begin_handshake();
  void read();
  void time_frame();
  bool take_in(ByteView received);  // returns whether to read on
  bool open(ByteView received, std::vector<Arrival>& frames);

  bool claim_writing();
  void write();
  bool seal_batch(Pump::Buffers& buffers);
  bool begin_frame(Bytes& record);
  bool transmit(ByteView sealed);  // returns whether all has gone

  Pump& pump_;
  const std::function<void()> on_news_;
  const Tcp::socket::executor_type executor_;
  std::atomic<std::size_t> unsent_bytes_ = 0;
  std::atomic<bool> heard_ = false, traffic_ = false, is_of_node_ = false;

  std::mutex tls_mutex_;  // is taken before the other
  std::optional<TlsSession> tls_;

  std::mutex mutex_;
  Tcp::socket socket_;
  int transfers_ = 0;  // in progress. The last closes the socket, lest its number be reused under them.
  bool closed_ = false;
  News news_;
  std::size_t undelivered_bytes_ = 0;
  bool is_told_ = false, is_reading_paused_ = false;
  std::shared_ptr<Outbox> outbox_;
  bool is_goodbye_due_ = false;
  bool is_writing_ = false, has_more_to_write_ = false;

  // Only for reading.
  FrameReader reader_;
  std::size_t handshake_bytes_ = 0;
  bool showed_key_ = false, established_ = false, only_reads_ = false, heard_hello_ = false;
  std::chrono::steady_clock::time_point last_arrival_;
  std::chrono::nanoseconds frame_time_{};  // of the one that is coming in

  // Only for writing.
  bool said_hello_ = false, said_goodbye_ = false;
  FrameWriter writer_;
  Bytes unsent_;  // sealed, but the socket was full
};

}  // namespace tidewright::platform

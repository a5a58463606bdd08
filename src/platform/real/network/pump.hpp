// What the streams of a network share, and the threads that move their bytes. With no thread of its own it
// works on the event loop, which suits a node that has few cores and a client.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "platform/real/event_loop.hpp"
#include "platform/real/network/frames.hpp"
#include "platform/real/network/tls.hpp"

namespace tidewright::platform {

class Pump {
 public:
  static constexpr std::size_t batch_bytes = 256 * KiB;  // for one system call

  // A thread's own. They hold nothing between calls, which is why a quiet connection costs so little memory.
  struct Buffers {
    using Batch = std::array<std::byte, batch_bytes>;
    std::unique_ptr<Batch> received = std::make_unique_for_overwrite<Batch>();
    Bytes record, sealed;
  };

  // It makes do with fewer threads if no more can be had.
  Pump(EventLoop& loop, const Credentials& credentials, Hello own, std::size_t threads);
  ~Pump() { stop(); }
  void stop();  // waits for the threads

  bool has_threads() const { return !threads_.empty(); }
  EventLoop& loop() { return loop_; }
  // For a new socket: that of the thread with the fewest, which are counted by the copies of this pointer. A
  // socket keeps to one thread, since two would only queue for its locks, in the kernel and in TLS.
  std::shared_ptr<boost::asio::io_context> choose_io();
  Buffers& buffers();
  // So much has come in that the loop has yet to take.
  bool is_backed_up() const;

  const TlsContext tls;
  const Hello hello;
  std::atomic<std::uint64_t> frames_sent = 0, bytes_sent = 0;
  std::atomic<std::size_t> undelivered_bytes = 0;
  std::atomic<std::chrono::nanoseconds> slowest_frame{};  // see Network

 private:
  EventLoop& loop_;
  Buffers loops_buffers_;
  struct Thread {
    std::shared_ptr<boost::asio::io_context> io;
    std::jthread thread;
  };
  std::vector<Thread> threads_;
};

}  // namespace tidewright::platform

#include "platform/real/network/pump.hpp"

#include <pthread.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/threads.hpp"
#include "platform/real/loop_core.hpp"

namespace tidewright::platform {
namespace {

// About what a thread can receive while the loop waits for a task to end.
constexpr std::size_t undelivered_bytes_per_thread = 4 * MiB;

thread_local Pump::Buffers* threads_buffers = nullptr;

}  // namespace

Pump::Pump(EventLoop& loop, const Credentials& credentials, Hello own, std::size_t threads)
    : tls(credentials, threads > 0), hello(std::move(own)), loop_(loop) {
  if (threads == 0) return;
  // The first socket makes Asio open descriptors of its own, and later there may be none to be had.
  const boost::asio::ip::tcp::socket first(io_.emplace(int(threads)));
  while (threads_.size() < threads) {
    std::jthread thread = try_thread([this, work = boost::asio::make_work_guard(*io_)] {
      ::pthread_setname_np(::pthread_self(), "network");
      Buffers buffers;
      threads_buffers = &buffers;
      io_->run();
      threads_buffers = nullptr;
    });
    if (!thread.joinable()) break;
    threads_.push_back(std::move(thread));
  }
}

void Pump::stop() {
  if (io_) io_->stop();
  for (std::jthread& thread : threads_)
    if (thread.joinable()) thread.join();
}

boost::asio::io_context& Pump::io() { return has_threads() ? *io_ : loop_.core().io; }

Pump::Buffers& Pump::buffers() { return threads_buffers != nullptr ? *threads_buffers : loops_buffers_; }

bool Pump::is_backed_up() const { return undelivered_bytes > threads_.size() * undelivered_bytes_per_thread; }

}  // namespace tidewright::platform

#include "platform/real/network/pump.hpp"

#include <pthread.h>

#include <algorithm>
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
  while (threads_.size() < threads) {
    auto io = std::make_shared<boost::asio::io_context>(1);
    // The first socket makes Asio open descriptors of its own, and later there may be none to be had.
    const boost::asio::ip::tcp::socket first(*io);
    std::jthread thread = try_thread([its = io.get(), work = boost::asio::make_work_guard(*io)] {
      ::pthread_setname_np(::pthread_self(), "network");
      Buffers buffers;
      threads_buffers = &buffers;
      its->run();
      threads_buffers = nullptr;
    });
    if (!thread.joinable()) break;
    threads_.push_back({std::move(io), std::move(thread)});
  }
}

void Pump::stop() {
  for (Thread& each : threads_) {
    each.io->stop();
    if (each.thread.joinable()) each.thread.join();
  }
}

std::shared_ptr<boost::asio::io_context> Pump::choose_io() {
  if (!has_threads()) return {std::shared_ptr<void>(), &loop_.core().io};
  return std::ranges::min_element(threads_, {}, [](const Thread& each) { return each.io.use_count(); })->io;
}

Pump::Buffers& Pump::buffers() { return threads_buffers != nullptr ? *threads_buffers : loops_buffers_; }

bool Pump::is_backed_up() const { return undelivered_bytes > threads_.size() * undelivered_bytes_per_thread; }

}  // namespace tidewright::platform

#include "platform/real/event_loop.hpp"

#include <boost/asio/post.hpp>
#include <chrono>
#include <csignal>

#include "platform/real/loop_core.hpp"

namespace tidewright::platform {
namespace {

// Under a steady stream of events a turn must still end, so that frames leave and stepping goes on.
constexpr auto turn_max = std::chrono::milliseconds(1);

void end_turn(EventLoop::Core& core) {
  while (!core.at_end_of_turn.empty()) {
    for (const auto& callback : std::exchange(core.at_end_of_turn, {})) callback();
  }
}

void await_signal(EventLoop& loop, boost::asio::signal_set& signals) {
  signals.async_wait([&](boost::system::error_code error, int) {
    if (!error) loop.stop();
  });
}

}  // namespace

EventLoop::EventLoop() : core_(std::make_unique<Core>()) {}
EventLoop::~EventLoop() = default;

std::size_t EventLoop::poll() {
  std::size_t events = core_->io.poll_one();
  if (events > 0) {
    const auto deadline = std::chrono::steady_clock::now() + turn_max;
    while (std::chrono::steady_clock::now() < deadline && core_->io.poll_one() > 0) ++events;
  }
  end_turn(*core_);
  return events;
}

void EventLoop::flush() { end_turn(*core_); }

void EventLoop::run_one() {
  end_turn(*core_);
  core_->io.run_one();
  poll();
}

bool EventLoop::run_until(const std::function<bool()>& done, std::chrono::nanoseconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    end_turn(*core_);
    core_->io.run_one_until(deadline);
    poll();
  }
  return true;
}

void EventLoop::stop_on_signals() { await_signal(*this, core_->signals.emplace(core_->io, SIGTERM, SIGINT)); }

void EventLoop::post(std::function<void()> callback) { boost::asio::post(core_->io, std::move(callback)); }

void EventLoop::wake() {
  if (!core_->wake_pending.exchange(true)) post([this] { core_->wake_pending = false; });
}

void EventLoop::stop() {
  core_->stopped = true;
  wake();
}

bool EventLoop::stopped() const { return core_->stopped; }

}  // namespace tidewright::platform

// The inside of the event loop, for the services that are built on it.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "platform/real/event_loop.hpp"

namespace tidewright::platform {

struct EventLoop::Core {
  boost::asio::io_context io{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{io.get_executor()};
  std::optional<boost::asio::signal_set> signals;
  std::atomic<bool> stopped = false;
  std::atomic<bool> wake_pending = false;
  std::vector<std::function<void()>> at_end_of_turn;  // each runs once
};

}  // namespace tidewright::platform

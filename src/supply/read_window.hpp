// How many reads of a web server to keep going at once. A far one gives little on each stream. A near one
// keeps each reading thread busy, and a hundred of those would only take the processors from the event loop.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/clock.hpp"

namespace tidewright::supply {

class ReadWindow {
 public:
  // How many such requests one core could keep going.
  static double streams_for(std::size_t bytes, platform::Duration took) {
    constexpr double request_s = 100e-6, byte_s = 1e-9;  // of processor time
    return platform::seconds(took) / (request_s + byte_s * static_cast<double>(bytes));
  }

  // The quickest counts, since the others may have waited for a core.
  void note(double streams) { streams_ = std::min(streams, streams_.value_or(streams)); }
  // Call it every second. Without news of the last one the window is wide open.
  void tick() { before_ = std::exchange(streams_, std::nullopt); }

  std::size_t size(unsigned threads, std::size_t most) const {
    const std::optional<double> streams =
        streams_ && before_ ? std::min(streams_, before_) : std::max(streams_, before_);
    const auto widest = static_cast<double>(most);
    return static_cast<std::size_t>(
        std::min(2 + 2 * threads * std::max(streams.value_or(widest), 1.0), widest));
  }

 private:
  std::optional<double> streams_, before_;
};

}  // namespace tidewright::supply

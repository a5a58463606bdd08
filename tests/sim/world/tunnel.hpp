// The one link of some machines to all others. It is limited in packets, as a tunnel or a virtual switch is,
// and has one queue each way, in which no frame overtakes another.
#pragma once

#include <algorithm>
#include <array>

#include "sim/world/conditions.hpp"

namespace tidewright::sim {

class Tunnel {
 public:
  enum class Way { in, out };
  static constexpr std::size_t handshake_packets = 5;  // each way

  // A frame also costs the other way an acknowledgement.
  static std::size_t packets_of(std::size_t bytes) { return 1 + bytes / 9000; }

  explicit Tunnel(double packets_per_second) : packet_time_(scaled(1s, 1 / packets_per_second)) {}

  // Returns how long the last of them takes to get through.
  Duration pass(Way way, std::size_t packets, Duration now) {
    Duration& free_at = free_at_[static_cast<std::size_t>(way)];
    free_at = std::max(free_at, now) + packet_time_ * static_cast<std::int64_t>(packets);
    return free_at - now;
  }
  Duration round_trip(Duration now) const {
    return std::max(free_at_[0], now) + std::max(free_at_[1], now) - 2 * now;
  }

 private:
  Duration packet_time_;
  std::array<Duration, 2> free_at_{};
};

}  // namespace tidewright::sim

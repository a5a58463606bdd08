// How fast the world is, and how unreliable. They may be changed at any time.
#pragma once

#include "base/bytes.hpp"
#include "platform/network.hpp"
#include "sim/world/dice.hpp"

namespace tidewright::sim {

using namespace std::chrono_literals;

struct NetworkConditions {
  Duration latency = 200us;  // one way
  Duration jitter = 100us;   // up to this much more
  double bytes_per_second = 1.25e9;
  std::size_t socket_bytes = 256 * KiB;  // what the kernels hold, before a queue forms
  std::size_t queue_bytes_max = 32 * MiB;
  // A connection is reset if a frame goes unacknowledged for this long. If it is 0, that time is drawn.
  Duration unacknowledged_max{};
  double loss_chance = 0;     // of a frame vanishing with nobody told
  double reorder_chance = 0;  // of a frame being held back while others pass it
  Duration frame_cpu{};       // half is charged to each end
  double byte_cpu_ns = 0;     // likewise
  Duration tunnel_cpu{};      // if not 0, frames between machines also pass the tunnel of each
  // By channel: what a byte costs at each end, on other threads than the event loop's.
  std::array<double, platform::channel_count> aside_byte_ns{};
};

struct DiskConditions {
  Duration latency = 100us;
  Duration sync_latency = 2ms;
  double bytes_per_second = 500e6;
};

struct RegistryConditions {
  Duration latency = 4ms;   // of a call; each takes between half and all of it
  Duration timeout = 2s;    // after which an unanswered call fails
  double error_chance = 0;  // of a call failing; such a commit may still take effect, even later
};

struct Conditions {
  NetworkConditions network;
  DiskConditions disk;
  RegistryConditions registry;
  Duration background_latency = 1ms;
  double clock_drift_max = 1e-3;
};

}  // namespace tidewright::sim

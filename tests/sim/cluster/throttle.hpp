// Slowness as a cgroup or SIGSTOP makes it: a process runs at full speed, but only now and then.
#pragma once

#include "sim/world/world.hpp"

namespace tidewright::sim {

// From now on, the machine's process is stopped for the first part of each tenth of a second.
inline void throttle(World& world, Machine& machine, Duration length, double stopped_share) {
  constexpr Duration period = 100ms;
  const auto process = machine.running();
  for (Duration at{}; at < length; at += period) {
    world.after(at, [process] { process->loop.pause(); });
    if (stopped_share < 1 || at + period >= length)
      world.after(at + scaled(period, stopped_share), [process] { process->loop.resume(); });
  }
}

}  // namespace tidewright::sim

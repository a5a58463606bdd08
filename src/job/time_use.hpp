// What a stepping thread's time goes to. A thread with no task waits for whatever holds back the job's oldest
// particles on its node. The event loop is not among these: it runs in the waits, and between tasks.
#pragma once

#include <array>
#include <cstdint>

namespace tidewright::job {

enum class Use : std::uint8_t {
  stepping,
  storing,
  waiting_for_wind,
  waiting_for_nodes,    // that are many windows behind
  waiting_for_storage,  // of an earlier leg
  waiting_for_network,
  waiting_for_particles,
};
constexpr std::array use_names{"stepping",
                               "storing",
                               "waiting_for_wind",
                               "waiting_for_nodes",
                               "waiting_for_storage",
                               "waiting_for_network",
                               "waiting_for_particles"};

struct SecondsByUse {
  std::array<double, use_names.size()> seconds{};

  void add(Use use, double more) { seconds[static_cast<std::size_t>(use)] += more; }
  void operator+=(const SecondsByUse& more) {
    for (std::size_t use = 0; use < seconds.size(); ++use) seconds[use] += more.seconds[use];
  }
};

}  // namespace tidewright::job

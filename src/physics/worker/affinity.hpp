// A thread sleeps while its worker steps, so the worker should have that thread's core, where the particles
// are in the cache. Left alone, the system often wakes it on another, or behind a busy one.
// journal/a-hundred-machines.md has the gain.
#pragma once

#include <sched.h>

#include <utility>

namespace tidewright::physics::worker {

class Affinity {
 public:
  void follow_this_thread(pid_t worker) {
    const int core = sched_getcpu();
    if (std::exchange(core_, core) == core) return;
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    sched_setaffinity(worker, sizeof cores, &cores);
  }
  // For a long call, in which the system may find it a better core.
  void release(pid_t worker) {
    cpu_set_t cores{};
    if (std::exchange(core_, any) != any && sched_getaffinity(0, sizeof cores, &cores) == 0)
      sched_setaffinity(worker, sizeof cores, &cores);
  }

 private:
  static constexpr int any = -1;
  int core_ = any;
};

}  // namespace tidewright::physics::worker

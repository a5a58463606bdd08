// How long the calling thread has run on a processor. Unlike the clock's time, it does not grow with the load
// on the machine.
#pragma once

#include <chrono>
#include <ctime>

namespace tidewright {

inline std::chrono::nanoseconds processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace tidewright

// A lock that so many may hold at once. GCC 12's std::counting_semaphore can lose a wake-up.
#pragma once

#include <condition_variable>
#include <mutex>

namespace tidewright::dataset {

class Turns {
 public:
  explicit Turns(unsigned count) : free_(count) {}

  void lock() {
    std::unique_lock held(mutex_);
    freed_.wait(held, [&] { return free_ > 0; });
    --free_;
  }
  void unlock() {
    const std::lock_guard held(mutex_);
    ++free_;
    freed_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  unsigned free_;
};

}  // namespace tidewright::dataset

// Work on a disk that the caller can do without. Nothing can call a thread back from a disk that hangs, so
// the work runs on another thread, and the caller waits only while it gets on.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

namespace tidewright::platform {

// The work's only way to its caller's memory, which is gone once the caller has given up.
class Loan {
 public:
  // Calls `touch`, which must not block, unless the caller has given up. Each use counts as progress.
  bool use(const auto& touch) {
    const std::lock_guard lock(mutex_);
    if (is_revoked_) return false;
    touch();
    idle_looks_ = 0;
    return true;
  }

 private:
  friend class DiskCalls;

  std::mutex mutex_;
  std::condition_variable ended_;
  bool has_ended_ = false, is_revoked_ = false;
  int idle_looks_ = 0;
};

class DiskCalls {
 public:
  explicit DiskCalls(std::chrono::milliseconds patience);
  DiskCalls(const DiskCalls&) = delete;
  ~DiskCalls();  // leaves behind the threads that hang

  // Returns whether `work` has run to its end. If not, it may go on at any later time, so it must own all
  // that it touches outside its loan. Once a call is given up, no more are begun until it has ended and
  // `patience` has passed again. So there are never more threads than callers.
  bool run(std::function<void(Loan&)> work);

 private:
  struct Thread;
  struct Pool;

  bool begin(std::function<void(Loan&)> work, std::shared_ptr<Loan> loan);
  static void serve(Pool& pool, const std::shared_ptr<Thread>& thread);

  const std::shared_ptr<Pool> pool_;
};

}  // namespace tidewright::platform

#include "platform/real/objects/disk_calls.hpp"

#include <utility>
#include <vector>

#include "base/threads.hpp"

namespace tidewright::platform {
namespace {

// Looks are counted, and not seconds, so that a process that was paused does not blame its disk.
constexpr int idle_looks_max = 8;
constexpr std::chrono::seconds idle_time_max{5};

}  // namespace

// Guarded by the pool's mutex.
struct DiskCalls::Thread {
  std::condition_variable woken;
  std::function<void(Loan&)> work;
  std::shared_ptr<Loan> loan;
};

struct DiskCalls::Pool {
  explicit Pool(std::chrono::milliseconds its_patience) : patience(its_patience) {}

  const std::chrono::milliseconds patience;
  std::mutex mutex;                           // taken after a loan's
  std::vector<std::shared_ptr<Thread>> idle;  // the last is used first, so that spare ones end
  std::size_t overdue = 0;
  std::chrono::steady_clock::time_point rests_until;
  bool is_closed = false;
};

DiskCalls::DiskCalls(std::chrono::milliseconds patience) : pool_(std::make_shared<Pool>(patience)) {}

DiskCalls::~DiskCalls() {
  const std::lock_guard lock(pool_->mutex);
  pool_->is_closed = true;
  for (const auto& thread : pool_->idle) thread->woken.notify_one();
}

bool DiskCalls::run(std::function<void(Loan&)> work) {
  const auto loan = std::make_shared<Loan>();
  if (!begin(std::move(work), loan)) return false;
  std::unique_lock lock(loan->mutex_);
  while (!loan->ended_.wait_for(lock, pool_->patience / idle_looks_max, [&] { return loan->has_ended_; })) {
    if (++loan->idle_looks_ < idle_looks_max) continue;
    loan->is_revoked_ = true;
    const std::lock_guard of_pool(pool_->mutex);
    ++pool_->overdue;
    return false;
  }
  return true;
}

bool DiskCalls::begin(std::function<void(Loan&)> work, std::shared_ptr<Loan> loan) {
  std::unique_lock lock(pool_->mutex);
  if (pool_->overdue > 0 || std::chrono::steady_clock::now() < pool_->rests_until) return false;
  const bool is_new = pool_->idle.empty();
  const auto thread = is_new ? std::make_shared<Thread>() : pool_->idle.back();
  if (!is_new) pool_->idle.pop_back();
  thread->work = std::move(work);
  thread->loan = std::move(loan);
  lock.unlock();
  if (!is_new) {
    thread->woken.notify_one();
    return true;
  }
  std::jthread started = try_thread([pool = pool_, thread] { serve(*pool, thread); });
  if (!started.joinable()) return false;
  started.detach();
  return true;
}

void DiskCalls::serve(Pool& pool, const std::shared_ptr<Thread>& thread) {
  std::unique_lock lock(pool.mutex);
  while (const std::shared_ptr<Loan> loan = std::exchange(thread->loan, nullptr)) {
    auto work = std::exchange(thread->work, nullptr);
    lock.unlock();
    work(*loan);
    work = nullptr;

    // It is idle before its caller hears of it, or the caller's next call would start another thread.
    std::unique_lock of_loan(loan->mutex_);
    lock.lock();
    loan->has_ended_ = true;
    if (loan->is_revoked_) {
      --pool.overdue;
      pool.rests_until = std::chrono::steady_clock::now() + pool.patience;
    }
    pool.idle.push_back(thread);
    lock.unlock();
    of_loan.unlock();
    loan->ended_.notify_one();

    lock.lock();
    thread->woken.wait_for(lock, idle_time_max, [&] { return thread->loan || pool.is_closed; });
  }
  std::erase(pool.idle, thread);
}

}  // namespace tidewright::platform

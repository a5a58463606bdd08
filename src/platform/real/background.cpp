#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <list>
#include <mutex>
#include <shared_mutex>

#include "base/threads.hpp"
#include "platform/real/lifetime.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

constexpr std::chrono::seconds idle_time_max{5};     // workers and other nodes may share a limit on threads
constexpr std::chrono::seconds reading_time_max{1};  // once the node has stopped

class ThreadPool final : public Background {
 public:
  ThreadPool(EventLoop& loop, std::size_t threads_max)
      : loop_(loop),
        threads_max_(threads_max),
        first_([this](const std::stop_token& stop) { serve(stop, nullptr); }) {}
  ~ThreadPool() override { stop(); }
  ThreadPool(const ThreadPool&) = delete;

  // Begins no more work. Returns whether that in hand has ended in time. If not, the loop may go all the
  // same.
  bool wind_down(std::chrono::seconds patience) {
    stop();
    std::unique_lock lock(mutex_);
    const std::deque<Item> dropped = std::exchange(queue_, {});
    unfinished_ -= dropped.size();
    if (finished_.wait_for(lock, patience, [this] { return unfinished_ == 0; })) return true;
    const std::lock_guard no_posts(posting_);
    is_left_behind_ = true;
    return false;
  }

  void run(std::function<void()> work, std::function<void()> done) override {
    std::unique_lock lock(mutex_);
    queue_.push_back({std::move(work), lifetime_.guard(std::move(done))});
    ++unfinished_;
    if (std::exchange(has_any_ended_, false))
      std::erase_if(extras_, [](const Extra& extra) { return extra.has_ended; });
    // If no thread can be had, the work waits for those that there are.
    while (1 + extras_.size() < std::min(unfinished_, threads_max_) && add_thread()) {
    }
    const bool wakes = !std::exchange(is_waking_, true);
    lock.unlock();
    if (wakes) ready_.notify_one();
  }

 private:
  struct Item {
    std::function<void()> work, done;
  };

  struct Extra {
    bool has_ended = false;
    std::jthread thread;
  };

  void stop() {
    first_.request_stop();
    for (Extra& extra : extras_) extra.thread.request_stop();
  }

  bool add_thread() {
    Extra& extra = extras_.emplace_back();
    extra.thread = try_thread([this, &extra](const std::stop_token& stop) { serve(stop, &extra.has_ended); });
    if (extra.thread.joinable()) return true;
    extras_.pop_back();
    return false;
  }

  // With `has_ended`, it also ends once it has been idle for a while.
  void serve(const std::stop_token& stop, bool* has_ended) {
    const auto has_work = [this] { return !queue_.empty(); };
    while (true) {
      std::unique_lock lock(mutex_);
      if (!has_ended) {
        ready_.wait(lock, stop, has_work);
      } else if (!ready_.wait_for(lock, stop, idle_time_max, has_work)) {
        *has_ended = has_any_ended_ = true;
        return;
      }
      if (stop.stop_requested()) return;
      Item item = std::move(queue_.front());
      queue_.pop_front();
      is_waking_ = !queue_.empty();
      const std::size_t to_wake = std::min<std::size_t>(queue_.size(), 2);
      lock.unlock();
      for (std::size_t woken = 0; woken < to_wake; ++woken) ready_.notify_one();
      item.work();
      item.work = nullptr;  // what it owns is released before anyone hears that it has ended
      lock.lock();
      --unfinished_;
      if (stop.stop_requested()) finished_.notify_one();
      // The loop may wake on this core, and would then wait in `run` for a thread that it has displaced.
      lock.unlock();
      const std::shared_lock posts(posting_);
      if (is_left_behind_) return;
      loop_.post(std::move(item.done));
    }
  }

  EventLoop& loop_;
  const std::size_t threads_max_;
  Lifetime lifetime_;
  std::mutex mutex_;
  std::condition_variable_any ready_;
  std::condition_variable finished_;
  std::deque<Item> queue_;
  std::size_t unfinished_ = 0;
  std::shared_mutex posting_;  // for the next
  bool is_left_behind_ = false;
  bool is_waking_ = false;  // the loop wakes one thread for a burst of work, and that one wakes others
  bool has_any_ended_ = false;
  std::list<Extra> extras_;  // last, so that they are joined first
  std::jthread first_;
};

class Readers final : public Background {
 public:
  Readers(EventLoop& loop, std::shared_ptr<void> used)
      : parts_(std::make_unique<Parts>(loop, std::move(used))) {}
  Readers(const Readers&) = delete;
  ~Readers() override {
    if (parts_->pool.wind_down(reading_time_max)) return;
    // Nothing can call a thread back from a filesystem that hangs. So all that it uses stays, and the
    // libraries are not taken down under it when the program ends.
    static_cast<void>(parts_.release());
    ::on_exit([](int status, void*) { std::fflush(nullptr), std::_Exit(status); }, nullptr);
  }

  void run(std::function<void()> work, std::function<void()> done) override {
    parts_->pool.run(std::move(work), std::move(done));
  }

 private:
  struct Parts {
    Parts(EventLoop& loop, std::shared_ptr<void> given) : used(std::move(given)), pool(loop, SIZE_MAX) {}
    std::shared_ptr<void> used;
    ThreadPool pool;
  };

  std::unique_ptr<Parts> parts_;
};

}  // namespace

std::unique_ptr<Background> make_readers(EventLoop& loop, std::shared_ptr<void> used) {
  return std::make_unique<Readers>(loop, std::move(used));
}

std::unique_ptr<Background> make_background(EventLoop& loop, std::size_t threads_max) {
  return std::make_unique<ThreadPool>(loop, threads_max);
}

}  // namespace tidewright::platform

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>

#include "base/threads.hpp"
#include "platform/real/lifetime.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

constexpr std::chrono::seconds idle_time_max{5};  // workers and other nodes may share a limit on threads

class ThreadPool final : public Background {
 public:
  ThreadPool(EventLoop& loop, std::size_t threads_max)
      : loop_(loop),
        threads_max_(threads_max),
        first_([this](const std::stop_token& stop) { serve(stop, nullptr); }) {}
  ~ThreadPool() override {
    first_.request_stop();
    for (Extra& extra : extras_) extra.thread.request_stop();
  }
  ThreadPool(const ThreadPool&) = delete;

  void run(std::function<void()> work, std::function<void()> done) override {
    std::unique_lock lock(mutex_);
    queue_.push_back({std::move(work), lifetime_.guard(std::move(done))});
    ++unfinished_;
    std::erase_if(extras_, [](const Extra& extra) { return extra.has_ended; });
    // If no thread can be had, the work waits for those that there are.
    while (1 + extras_.size() < std::min(unfinished_, threads_max_) && add_thread()) {
    }
    lock.unlock();
    ready_.notify_one();
  }

 private:
  struct Item {
    std::function<void()> work, done;
  };

  struct Extra {
    bool has_ended = false;
    std::jthread thread;
  };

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
        *has_ended = true;
        return;
      }
      if (stop.stop_requested()) return;
      Item item = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      item.work();
      item.work = nullptr;  // what it owns is released before anyone hears that it has ended
      lock.lock();
      --unfinished_;
      lock.unlock();
      loop_.post(std::move(item.done));
    }
  }

  EventLoop& loop_;
  const std::size_t threads_max_;
  Lifetime lifetime_;
  std::mutex mutex_;
  std::condition_variable_any ready_;
  std::deque<Item> queue_;
  std::size_t unfinished_ = 0;
  std::list<Extra> extras_;  // last, so that they are joined first
  std::jthread first_;
};

}  // namespace

std::unique_ptr<Background> make_background(EventLoop& loop, std::size_t threads_max) {
  return std::make_unique<ThreadPool>(loop, threads_max);
}

}  // namespace tidewright::platform

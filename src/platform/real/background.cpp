#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "platform/real/lifetime.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

class ThreadPool final : public Background {
 public:
  ThreadPool(EventLoop& loop, std::size_t threads_max) : loop_(loop), threads_max_(threads_max) {}
  ~ThreadPool() override {
    for (std::jthread& thread : threads_) thread.request_stop();
  }
  ThreadPool(const ThreadPool&) = delete;

  void run(std::function<void()> work, std::function<void()> done) override {
    std::unique_lock lock(mutex_);
    queue_.push_back({std::move(work), lifetime_.guard(std::move(done))});
    const bool all_busy = ++unfinished_ > threads_.size();
    lock.unlock();
    if (all_busy && threads_.size() < threads_max_)
      threads_.emplace_back([this](const std::stop_token& stop) { serve(stop); });
    ready_.notify_one();
  }

 private:
  struct Item {
    std::function<void()> work, done;
  };

  void serve(const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(mutex_);
      ready_.wait(lock, stop, [this] { return !queue_.empty(); });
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
  std::vector<std::jthread> threads_;  // last, so that they are joined first
};

}  // namespace

std::unique_ptr<Background> make_background(EventLoop& loop, std::size_t threads_max) {
  return std::make_unique<ThreadPool>(loop, threads_max);
}

}  // namespace tidewright::platform

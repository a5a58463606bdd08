#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "platform/real/lifetime.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

class BackgroundThread final : public Background {
 public:
  explicit BackgroundThread(EventLoop& loop) : loop_(loop) {}

  void run(std::function<void()> work, std::function<void()> done) override {
    {
      const std::lock_guard lock(mutex_);
      queue_.push_back({std::move(work), lifetime_.guard(std::move(done))});
    }
    if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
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
      loop_.post(std::move(item.done));
    }
  }

  EventLoop& loop_;
  Lifetime lifetime_;
  std::mutex mutex_;
  std::condition_variable_any ready_;
  std::deque<Item> queue_;
  std::jthread thread_;  // last, so that it is joined first
};

}  // namespace

std::unique_ptr<Background> make_background(EventLoop& loop) {
  return std::make_unique<BackgroundThread>(loop);
}

}  // namespace tidewright::platform

#include "dataset/parallel.hpp"

#include <unistd.h>

#include <condition_variable>

namespace tidewright::dataset {
namespace {

// Short, since workers and other nodes may share a limit on threads.
constexpr std::chrono::milliseconds idle_time_max{250};

using Task = std::packaged_task<void()>;

struct Helper {
  std::condition_variable has_task;
  Task task;
};

struct Helpers {
  const pid_t process = ::getpid();
  std::mutex mutex;
  std::vector<Helper*> idle;  // the last to finish is the first to be used, so that spare ones end
  Helpers* parents = nullptr;
};

// They are never destroyed, since idle threads may outlive main(). A fork's child has none of its parent's.
Helpers& helpers() {
  static std::atomic<Helpers*> current = new Helpers;
  Helpers* known = current;
  if (known->process == ::getpid()) return *known;
  auto fresh = std::make_unique<Helpers>();
  fresh->parents = known;
  return current.compare_exchange_strong(known, fresh.get()) ? *fresh.release() : *known;
}

void serve(Helpers& all, Task first) {
  Helper self{.task = std::move(first)};
  while (self.task.valid()) {
    std::exchange(self.task, {})();
    std::unique_lock lock(all.mutex);
    all.idle.push_back(&self);
    if (!self.has_task.wait_for(lock, idle_time_max, [&] { return self.task.valid(); }))
      std::erase(all.idle, &self);
  }
}

}  // namespace

std::future<void> on_helper(std::function<void()> work) {
  Task task(std::move(work));
  std::future<void> outcome = task.get_future();
  Helpers& all = helpers();
  if (const std::lock_guard lock(all.mutex); !all.idle.empty()) {
    all.idle.back()->task = std::move(task);
    all.idle.back()->has_task.notify_one();
    all.idle.pop_back();
    return outcome;
  }
  std::jthread thread =
      try_thread([&all, first = std::move(task)]() mutable { serve(all, std::move(first)); });
  if (!thread.joinable()) return {};
  thread.detach();
  return outcome;
}

}  // namespace tidewright::dataset

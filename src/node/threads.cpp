#include "node/threads.hpp"

#include <ctime>
#include <thread>

namespace tidewright::node {
namespace {

using namespace std::chrono_literals;

constexpr platform::Duration stand_by_period = 25ms;

platform::Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void Threads::run(std::size_t count) {
  count_ = count;
  std::vector<std::jthread> threads;
  for (std::size_t i = 0; i < count; ++i) threads.emplace_back([this] { step(); });
  stand_by();
}

void Threads::step() {
  std::unique_lock baton(baton_, std::defer_lock);
  while (!loop_.stopped()) {
    TaskPointer task = baton.try_lock() ? nullptr : take_ready();
    if (!task) {
      if (!baton) take_baton(baton);
      while (!(task = serve()) && !loop_.stopped()) sleep(baton);
      if (!busy_.exchange(true)) busy_.notify_one();
      idle_.notify_one();
      baton.unlock();
    }
    if (!task) break;
    const platform::Instant began = clock_.now();
    task->run();
    const platform::Duration took = clock_.now() - began;
    const std::lock_guard lock(shelves_);
    finished_.emplace_back(std::move(task), took);
  }
  idle_.notify_all();
  busy_ = true;
  busy_.notify_one();
}

Threads::TaskPointer Threads::take_ready() {
  const std::lock_guard lock(shelves_);
  if (ready_.empty()) return nullptr;
  TaskPointer task = std::move(ready_.front());
  ready_.pop_front();
  return task;
}

Threads::TaskPointer Threads::serve() {
  const platform::Instant began = clock_.now();
  std::unique_lock lock(shelves_);
  auto finished = std::exchange(finished_, {});
  std::size_t wanted = count_ - ready_.size();
  lock.unlock();

  for (auto& [task, took] : finished) node_.finish(std::move(task), took);
  if (!finished.empty()) loop_.poll();
  for (TaskPointer task; wanted > 0 && (task = node_.next_task()); --wanted) {
    const std::lock_guard shelving(shelves_);
    ready_.push_back(std::move(task));
  }
  ++turns_;
  node_.account_for_loop(clock_.now() - began);
  return take_ready();
}

void Threads::take_baton(std::unique_lock<std::mutex>& baton) {
  ++wanting_baton_;
  if (asleep_in_loop_) loop_.wake();
  baton.lock();
  --wanting_baton_;
}

// One idle thread sleeps in the loop, baton in hand, and gives it up to any that has finished a task.
void Threads::sleep(std::unique_lock<std::mutex>& baton) {
  asleep_in_loop_ = true;
  if (const std::lock_guard lock(shelves_); !finished_.empty()) {
    asleep_in_loop_ = false;
    return;
  }
  if (wanting_baton_ > 0) {
    asleep_in_loop_ = false;
    idle_.wait(baton);
    return;
  }
  const platform::Duration before = processor_time();
  if (const platform::Duration nap = node_.nap(); nap > 0ms) {
    loop_.flush();
    std::this_thread::sleep_for(nap);
  }
  loop_.run_one();
  asleep_in_loop_ = false;
  ++turns_;
  node_.account_for_loop(processor_time() - before);
}

void Threads::stand_by() {
  while (!loop_.stopped()) {
    busy_.wait(false);
    const std::uint64_t turns = turns_;
    std::this_thread::sleep_for(stand_by_period);
    if (turns != turns_) continue;
    if (const std::unique_lock baton(baton_, std::try_to_lock); baton) {
      loop_.poll();
      idle_.notify_one();
    } else if (busy_.exchange(false); !asleep_in_loop_ || loop_.stopped()) {
      busy_ = true;
    }
  }
}

}  // namespace tidewright::node

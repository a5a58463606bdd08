#include "node/threads.hpp"

#include "base/heap.hpp"
#include "base/processor_time.hpp"
#include "base/threads.hpp"

namespace tidewright::node {
namespace {

using namespace std::chrono_literals;

constexpr platform::Duration stand_by_period = 25ms;
constexpr platform::Duration long_task = 200ms;
constexpr platform::Duration turn_put_off_max = 3ms;
constexpr platform::Duration idle_before_trimming = 3s;

}  // namespace

void Threads::run(Node& node, std::size_t count) {
  node_ = &node;
  count_ = count;
  std::vector<std::jthread> threads;
  threads.emplace_back([this] {
    keep_signal_stack();
    step();
  });
  for (std::size_t i = 1; i < count; ++i) threads.push_back(try_thread([this] { step(); }));
  stand_by();
  spares_.clear();
}

bool Threads::await_loop(std::function<void()> request, const std::atomic<bool>& done) {
  loop_.post(std::move(request));
  Lock lock(mutex_);
  ++waiting_;
  became_busy_.notify_one();
  turned_.wait(lock, [&] { return done || loop_.stopped(); });
  --waiting_;
  return done;
}

void Threads::step() {
  Lock lock(mutex_);
  ++steppers_;
  while (TaskPointer task = await_task(lock)) carry_out(lock, std::move(task));
  idle_.notify_all();
}

void Threads::carry_out(Lock& lock, TaskPointer task) {
  const platform::Instant began = clock_.now();
  const auto entry = in_hand_.insert(in_hand_.end(), {task->job, began});
  lock.unlock();
  const platform::Duration spent = processor_time();
  task->run();
  const platform::Duration took = clock_.now() - began;
  task->processor_time = processor_time() - spent;
  lock.lock();
  in_hand_.erase(entry);
  finished_.emplace_back(std::move(task), took);
  if (asleep_in_loop_) loop_.wake();
}

void Threads::step_as_spare() {
  Lock lock(mutex_);
  while (true) {
    spare_called_.wait(lock, [this] { return for_a_spare_ || loop_.stopped(); });
    if (loop_.stopped()) return;
    for (TaskPointer task = std::move(for_a_spare_); task;) {
      ++busy_spares_;
      carry_out(lock, std::exchange(task, nullptr));
      --busy_spares_;
      if (baton_taken_ || loop_.stopped() || !are_all_held()) break;
      take_baton();
      task = task_for_a_spare(lock);
      give_up_baton();
    }
  }
}

bool Threads::are_all_held() const {
  return !for_a_spare_ && !in_hand_.empty() && in_hand_.size() == steppers_ + busy_spares_ &&
         clock_.now() - in_hand_.back().since >= long_task;
}

Threads::TaskPointer Threads::task_for_a_spare(Lock& lock) {
  std::vector<JobId> holders;
  holders.reserve(in_hand_.size());
  for (const InHand& each : in_hand_) holders.push_back(each.job);
  const auto ready = std::ranges::find_if(
      ready_, [&](const TaskPointer& task) { return std::ranges::count(holders, task->job) == 0; });
  TaskPointer task;
  if (ready != ready_.end()) {
    task = std::move(*ready);
    ready_.erase(ready);
    return task;
  }
  auto finished = std::exchange(finished_, {});
  out_ -= finished.size();
  lock.unlock();
  for (auto& [done, took] : finished) node_->finish(std::move(done), took);
  if (!finished.empty()) loop_.poll();
  task = node_->next_task(holders);
  lock.lock();
  out_ += task ? 1 : 0;
  return task;
}

void Threads::call_a_spare(TaskPointer task) {
  if (!task) return;
  if (busy_spares_ == spares_.size()) {
    std::jthread spare = try_thread([this] { step_as_spare(); });
    if (!spare.joinable()) return ready_.push_front(std::move(task));
    spares_.push_back(std::move(spare));
  }
  for_a_spare_ = std::move(task);
  spare_called_.notify_one();
}

// A turn begins on cold caches, so one that takes back several tasks costs little more than one for each.
bool Threads::may_put_off_turn() const {
  return ready_.size() > count_ / 2 && finished_.size() < count_ / 2 && waiting_ == 0 &&
         clock_.now() - turned_at_ < turn_put_off_max;
}

Threads::TaskPointer Threads::await_task(Lock& lock) {
  while (!loop_.stopped()) {
    if (!baton_taken_ && !may_put_off_turn()) {
      take_baton();
      // It keeps the baton while there is more to do, since the loop's data is now in this core's cache.
      for (serve(lock); (ready_.empty() || !finished_.empty()) && !loop_.stopped(); serve(lock))
        if (finished_.empty()) sleep(lock);
      give_up_baton();
      if (!std::exchange(busy_, true) || waiting_ > 0) became_busy_.notify_one();
    }
    if (!ready_.empty()) {
      TaskPointer task = std::move(ready_.front());
      ready_.pop_front();
      return task;
    }
    ++idle_threads_;
    if (!loop_.stopped()) idle_.wait(lock);
    --idle_threads_;
  }
  return nullptr;
}

void Threads::serve(Lock& lock) {
  const platform::Instant began = clock_.now();
  auto finished = std::exchange(finished_, {});
  for (auto& [task, took] : finished) {
    lock.unlock();
    node_->finish(std::move(task), took);
    lock.lock();
    --out_;
    // When legs end, a turn lasts longer than a task, and the other threads would run out meanwhile.
    if (ready_.size() < count_ / 2) make_ready(lock, count_ - 1);
  }
  if (!finished.empty()) {
    make_ready(lock, count_ - 1);
    lock.unlock();
    loop_.poll();
    lock.lock();
  }
  make_ready(lock, count_);
  ++turns_;
  turned_at_ = began;
  turned_.notify_all();
  node_->account_for_loop(clock_.now() - began);
}

void Threads::make_ready(Lock& lock, std::size_t tasks) {
  for (std::size_t wanted = tasks - std::min(tasks, ready_.size());
       wanted > 0 && out_ < 2 * count_ + count_ / 2 + busy_spares_; --wanted) {
    lock.unlock();
    TaskPointer task = node_->next_task();
    lock.lock();
    if (!task) break;
    ++out_;
    ready_.push_back(std::move(task));
    idle_.notify_one();
  }
}

// One idle thread sleeps in the loop, baton in hand, and is woken by any that finishes a task.
void Threads::sleep(Lock& lock) {
  asleep_in_loop_ = true;
  lock.unlock();
  const platform::Duration before = processor_time();
  if (const platform::Duration nap = node_->nap(); nap > 0ms) {
    loop_.flush();
    std::this_thread::sleep_for(nap);
  }
  loop_.run_one();
  node_->account_for_loop(processor_time() - before);
  lock.lock();
  asleep_in_loop_ = false;
  turned_.notify_all();
}

platform::Duration Threads::loop_processor_time() const {
  return with_baton_ + processor_time() - baton_taken_at_;
}

void Threads::take_baton() {
  baton_taken_ = true;
  baton_taken_at_ = processor_time();
}

void Threads::give_up_baton() {
  with_baton_ = loop_processor_time();
  baton_taken_ = false;
  idle_.notify_one();
  turned_.notify_all();
}

void Threads::stand_by() {
  Lock lock(mutex_);
  while (!loop_.stopped()) {
    const auto is_awaited = [&] { return waiting_ > 0 && !baton_taken_ && idle_threads_ == 0; };
    const auto is_needed = [&] { return busy_ || is_awaited(); };
    // The heap gives pages back only while it is used.
    if (!became_busy_.wait_for(lock, idle_before_trimming, is_needed)) {
      lock.unlock();
      trim_heaps();
      lock.lock();
      became_busy_.wait(lock, is_needed);
    }
    const std::uint64_t turns = turns_;
    const platform::Instant due = clock_.now() + stand_by_period;
    if (!became_busy_.wait_for(lock, stand_by_period, is_awaited)) {
      if (asleep_in_loop_) busy_ = false;
      if (turns != turns_ || baton_taken_) continue;
      // A long task kept the loop waiting, and is not counted until it ends. But a late waking was a stall.
      with_baton_ += std::max<platform::Duration>(stand_by_period - (clock_.now() - due), 0ms);
    }
    take_baton();
    const bool is_waited_for = waiting_ > 0;
    asleep_in_loop_ = is_waited_for;
    lock.unlock();
    is_waited_for ? loop_.run_one() : void(loop_.poll());
    lock.lock();
    asleep_in_loop_ = false;
    if (are_all_held()) call_a_spare(task_for_a_spare(lock));
    give_up_baton();
  }
  spare_called_.notify_all();
  turned_.notify_all();
  idle_.notify_all();
}

}  // namespace tidewright::node

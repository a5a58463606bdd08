// A process's share of the processor. As in the real shell, callbacks run only while one of its
// threads is between tasks, and the time that they take is taken from that thread. They never overlap.
#pragma once

#include <deque>

#include "sim/world/cores.hpp"
#include "sim/world/scheduler.hpp"

namespace tidewright::sim {

class EventLoop {
 public:
  using Action = Scheduler::Action;

  EventLoop(Scheduler& scheduler, std::shared_ptr<Cores> cores, unsigned threads);

  // Runs `callback` on this loop after `delay`, or as soon after that as it can. Never after stop().
  void after(Duration delay, Action callback);
  // The same with no delay, for callers that are events of the world and not callbacks of a process.
  void deliver(Action callback);
  // Is called after each run of callbacks, while a thread is free.
  void when_idle(Action look_for_work) { look_for_work_ = std::move(look_for_work); }

  // Charges processor time to the callback that is running.
  void spend(Duration cpu) { spent_ += cpu; }
  // How far the callback that is running is ahead of true time, by what has been charged to it.
  Duration ahead() const { return stretched(spent_); }
  bool has_free_thread() const { return threads_busy_ < threads_; }
  // Takes a free thread for `cpu`. Then `done` runs on the loop, and is told how long it took.
  void occupy_thread(Duration cpu, std::function<void(Duration)> done);

  // Runs each callback, for a caller that wants to time them.
  void call_through(std::function<void(const Action&)> caller) { caller_ = std::move(caller); }

  void pause() { paused_ = true; }
  void resume();
  void slow_down(double factor) { slowdown_ = factor; }
  void stop();

  bool stopped() const { return stopped_; }
  Cores& cores() const { return *cores_; }
  // What its threads have spent so far.
  Duration callback_time() const { return callback_time_; }
  Duration task_time() const { return task_time_; }

 private:
  bool can_turn() const { return !stopped_ && !paused_ && !turning_ && !serving_ && has_free_thread(); }
  void turn();
  Duration stretched(Duration cpu) const;

  Scheduler& scheduler_;
  std::shared_ptr<Cores> cores_;
  const unsigned threads_;
  unsigned threads_busy_ = 0;
  std::deque<Action> ready_;
  Action look_for_work_;
  std::function<void(const Action&)> caller_;
  Duration spent_{}, callback_time_{}, task_time_{};
  double slowdown_ = 1;
  bool turning_ = false, paused_ = false, stopped_ = false;
  bool serving_ = false;  // the time of the last callbacks is not yet over
};

}  // namespace tidewright::sim

#include "sim/world/event_loop.hpp"

#include "base/result.hpp"

namespace tidewright::sim {

EventLoop::EventLoop(Scheduler& scheduler, std::shared_ptr<Cores> cores, unsigned threads)
    : scheduler_(scheduler), cores_(std::move(cores)), threads_(threads) {}

void EventLoop::after(Duration delay, Action callback) {
  if (stopped_) return;
  scheduler_.after(
      delay, [this, callback = std::move(callback)]() mutable { deliver(std::move(callback)); }, this);
}

void EventLoop::deliver(Action callback) {
  if (stopped_) return;
  ready_.push_back(std::move(callback));
  turn();
}

void EventLoop::turn() {
  if (!can_turn()) return;
  turning_ = true;
  while (!ready_.empty() && !paused_) {
    const Action callback = std::move(ready_.front());
    ready_.pop_front();
    caller_ ? caller_(callback) : callback();
  }
  if (look_for_work_ && !paused_ && !stopped_) look_for_work_();
  turning_ = false;
  // If no task was taken, the callbacks' time is still to be served.
  if (spent_ > Duration{} && can_turn()) occupy_thread({}, [](Duration) {});
}

void EventLoop::occupy_thread(Duration cpu, std::function<void(Duration)> done) {
  TW_CHECK(has_free_thread());
  const Duration took = stretched(cpu), late = ahead();
  spent_ = {};
  callback_time_ += late;
  task_time_ += took;
  ++threads_busy_;
  cores_->take();
  if (late > Duration{} && threads_ > 1) {
    serving_ = true;
    scheduler_.after(
        late,
        [this] {
          serving_ = false;
          if (!ready_.empty()) turn();
        },
        this);
  }
  scheduler_.after(
      late + took,
      [this, took, done = std::move(done)]() mutable {
        --threads_busy_;
        cores_->give_back(1);
        deliver([took, done = std::move(done)] { done(took); });
      },
      this);
}

void EventLoop::resume() {
  paused_ = false;
  after({}, [] {});
}

void EventLoop::stop() {
  stopped_ = true;
  cores_->give_back(std::exchange(threads_busy_, 0));
  scheduler_.cancel_all_of(this);
  ready_.clear();
}

Duration EventLoop::stretched(Duration cpu) const {
  return scaled(cpu, slowdown_ * cores_->slowness(scheduler_.now()));
}

}  // namespace tidewright::sim

// A real node's stepping threads. There is no thread for the event loop: whichever is between tasks
// runs it, so a busy node is never interrupted, and takes in its messages a task's worth at a time.
// The kernel's socket buffers carry them meanwhile.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "node/node.hpp"
#include "platform/real/event_loop.hpp"

namespace tidewright::node {

class Threads {
 public:
  Threads(platform::EventLoop& loop, const platform::Clock& clock) : loop_(loop), clock_(clock) {}

  // Steps on `count` threads until the loop is stopped. The calling thread stands by, and runs the
  // loop when all the others are in long tasks, so that slow physics does not silence the node. Meanwhile
  // other jobs go on, on a spare thread. Each job holds at most one of those.
  void run(Node& node, std::size_t count);
  // A supply::AwaitLoop. While a task waits, the thread that stands by runs the loop whenever nobody else
  // does.
  bool await_loop(std::function<void()> request, const std::atomic<bool>& done);
  // Of all the threads, while they ran the loop; and what it waited for long tasks. Called on the loop.
  platform::Duration loop_processor_time() const;

 private:
  using TaskPointer = std::unique_ptr<traversal::Task>;

  using Lock = std::unique_lock<std::mutex>;

  struct InHand {
    JobId job;
    platform::Instant since;
  };

  void step();
  void step_as_spare();
  // These are called with `lock` held, and let go of it while they work or wait.
  TaskPointer await_task(Lock& lock);
  void carry_out(Lock& lock, TaskPointer task);
  // With the baton: takes back finished tasks, runs the loop, and makes a task ready for each thread.
  void serve(Lock& lock);
  void make_ready(Lock& lock, std::size_t tasks);
  bool may_put_off_turn() const;
  bool are_all_held() const;  // by long tasks
  // With the baton, if they are: a task of a job that holds none of them, or null.
  TaskPointer task_for_a_spare(Lock& lock);
  void call_a_spare(TaskPointer task);
  void sleep(Lock& lock);
  void take_baton();
  void give_up_baton();
  void stand_by();

  platform::EventLoop& loop_;
  const platform::Clock& clock_;
  Node* node_ = nullptr;

  std::size_t count_ = 0;
  std::mutex mutex_;  // for all that follows
  // A thread that finds the baton taken leaves its task here and takes another, rather than wait.
  std::deque<TaskPointer> ready_;
  std::vector<std::pair<TaskPointer, platform::Duration>> finished_;
  std::size_t out_ = 0;       // ready, running or finished. Each holds memory, so they are bounded together.
  bool baton_taken_ = false;  // it is the right to run the loop and to call the node
  platform::Duration with_baton_{}, baton_taken_at_{};  // in processor time
  bool asleep_in_loop_ = false;
  std::uint64_t turns_ = 0;
  platform::Instant turned_at_{};
  std::condition_variable idle_;  // a task is ready, or the baton is free
  std::size_t idle_threads_ = 0;  // that wait for it
  bool busy_ = false;             // cleared by the stand-by thread, which then waits for it
  std::condition_variable became_busy_;
  std::size_t waiting_ = 0;         // tasks, in await_loop
  std::condition_variable turned_;  // the loop has had a turn
  std::list<InHand> in_hand_;       // the latest is last
  std::size_t steppers_ = 0;        // the threads that could be had, without the spare ones
  TaskPointer for_a_spare_;
  std::condition_variable spare_called_;
  std::size_t busy_spares_ = 0;
  std::vector<std::jthread> spares_;  // they stay, since a worker ends with the thread that started it
};

}  // namespace tidewright::node

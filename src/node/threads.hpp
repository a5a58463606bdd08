// A real node's stepping threads. There is no thread for the event loop: whichever is between tasks
// runs it, so a busy node is never interrupted, and takes in its messages a task's worth at a time.
// The kernel's socket buffers carry them meanwhile.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "node/node.hpp"
#include "platform/real/event_loop.hpp"

namespace tidewright::node {

class Threads {
 public:
  Threads(platform::EventLoop& loop, const platform::Clock& clock, Node& node)
      : loop_(loop), clock_(clock), node_(node) {}

  // Steps on `count` threads until the loop is stopped. The calling thread stands by, and runs the
  // loop when all the others are in long tasks, so that slow physics does not silence the node.
  void run(std::size_t count);

 private:
  using TaskPointer = std::unique_ptr<traversal::Task>;

  void step();
  TaskPointer take_ready();
  // With the baton: takes back finished tasks, runs the loop, and makes a task ready for each thread.
  TaskPointer serve();
  void take_baton(std::unique_lock<std::mutex>& baton);
  void sleep(std::unique_lock<std::mutex>& baton);
  void stand_by();

  platform::EventLoop& loop_;
  const platform::Clock& clock_;
  Node& node_;

  // A thread that finds the baton taken leaves its task here and takes another, rather than wait.
  std::size_t count_ = 0;
  std::mutex shelves_;
  std::deque<TaskPointer> ready_;
  std::vector<std::pair<TaskPointer, platform::Duration>> finished_;

  std::mutex baton_;  // the right to run the loop and to call the node
  std::condition_variable idle_;
  std::atomic<int> wanting_baton_ = 0;
  std::atomic<bool> asleep_in_loop_ = false;
  std::atomic<std::uint64_t> turns_ = 0;
  std::atomic<bool> busy_ = false;  // cleared by the stand-by thread, which then waits for it
};

}  // namespace tidewright::node

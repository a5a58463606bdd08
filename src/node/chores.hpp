// Short work on bytes that the stepping threads do before they step, so that the event loop need not.
#pragma once

#include <deque>

#include "platform/platform.hpp"
#include "traversal/task.hpp"

namespace tidewright::node {

struct Chore final : traversal::Task {
  Effort run() override {
    work();
    work = nullptr;
    return {};
  }

  std::function<void()> work, done;
};

// Callers bound what they have outstanding.
class Chores final : public platform::Background {
 public:
  void run(std::function<void()> work, std::function<void()> done) override {
    Chore& chore = *waiting_.emplace_back(std::make_unique<Chore>());
    chore.work = std::move(work);
    chore.done = std::move(done);
  }

  // Null if there is none. Once it has been run, call its `done`.
  std::unique_ptr<Chore> next() {
    if (waiting_.empty()) return nullptr;
    std::unique_ptr<Chore> chore = std::move(waiting_.front());
    waiting_.pop_front();
    return chore;
  }

 private:
  std::deque<std::unique_ptr<Chore>> waiting_;
};

}  // namespace tidewright::node

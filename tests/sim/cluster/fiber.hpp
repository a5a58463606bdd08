// A stack of its own, so that code which blocks can wait on virtual time. It is not a thread: it runs
// only inside resume().
#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

namespace tidewright::sim {

class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  ~Fiber();  // unwinds the body, if it is suspended

  void resume();
  void suspend();  // from the body

 private:
  struct Unwind {};
  static void enter();

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;
  ucontext_t inside_{}, outside_{};
  bool suspended_ = false, unwinding_ = false;
};

}  // namespace tidewright::sim

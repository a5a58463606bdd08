// How the engine ends a call to the physics from inside it.
#pragma once

#include <string>
#include <utility>

#include "base/result.hpp"

namespace tidewright::physics {

// The reason is kept here and not in the exception, since the physics might catch that.
class Complaint {
 public:
  struct Reason {
    enum class Kind { misuse, fill_value, no_brick };
    Kind kind;
    Error error;  // for a misuse, the message is what the physics did
  };

  [[noreturn]] void raise(Reason reason) {
    if (!std::exchange(raised_, true)) reason_ = std::move(reason);
    throw Unwind{};
  }
  [[noreturn]] void misuse(std::string what) { raise({Reason::Kind::misuse, {.message = std::move(what)}}); }

  const bool& raised() const { return raised_; }
  // Says whether one of that kind had been raised. It no longer is.
  bool dismiss(Reason::Kind kind) { return reason_.kind == kind && std::exchange(raised_, false); }
  Reason take() {
    raised_ = false;
    return std::move(reason_);
  }

 private:
  struct Unwind {};
  bool raised_ = false;
  Reason reason_{};
};

}  // namespace tidewright::physics

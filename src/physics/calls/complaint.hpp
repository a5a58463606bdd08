// How the engine ends a call to the physics from inside it.
#pragma once

#include "physics/calls/progress.hpp"

namespace tidewright::physics {

// Nothing is ever thrown through a user's code: its worker ends instead. The engine's own is unwound.
class Complaint {
 public:
  struct Misuse {
    std::string what;  // the physics did
  };
  struct NoBrick {
    Error error;
  };

  explicit Complaint(Progress* of_worker) : of_worker_(of_worker) {}

  [[noreturn]] void misuse(std::string what) const {
    if (of_worker_) of_worker_->give_up(what);
    throw Misuse{std::move(what)};
  }
  [[noreturn]] void no_brick(Error error) const {
    if (of_worker_) of_worker_->give_up(error.message);
    throw NoBrick{std::move(error)};
  }

 private:
  Progress* of_worker_;
};

// Parts of messages. The second follows the first if the machine may be to blame.
constexpr std::string_view ran_out_of_memory = "ran out of memory (std::bad_alloc); look for a leak";
constexpr std::string_view under_a_limit =
    "`ulimit -d`, `-v` or strict overcommit may leave it less than its 2 GiB here";

// In a handler: what a physics did by throwing that.
std::string describe_exception();

// A physics' words reach logs, terminals, JSON and the job's record. So control characters are replaced, and
// a text of over `bytes_max`, which is at least 16, loses its middle.
std::string quotable(std::string_view text, std::size_t bytes_max = 4 * KiB);

}  // namespace tidewright::physics

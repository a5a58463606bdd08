// Gives batches to a one-particle step() whose reads the Lookahead cannot guess, such as those after a jump.
//
// Each lane's call has a stack of its own, and runs until it reads the field. Then it is the next lane's
// turn. When all have asked, like questions are answered together, with the Sampler's bits. A lane whose
// question is rare, or is left undone by the kernels, works it out alone as ever.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>

#include "field/air_lanes.hpp"
#include "physics/calls/bunch.hpp"
#include "physics/calls/progress.hpp"

namespace tidewright::physics {

class Turns {
 public:
  // What is asked, apart from the place and time.
  struct Topic {
    enum class Kind : std::uint32_t { wind_or_scheme, scalar, air } kind;
    std::uint32_t which;  // a Question, a variable or an OfAir
    double dt = 0;

    bool operator==(const Topic&) const = default;
  };
  struct alignas(64) Questions {
    Vecs positions;
    Lanes<double> times, heights;
  };
  // It gives the lanes that it has answered.
  using Answerer = std::function<LaneMask(const Topic&, LaneMask, const Questions&, Vecs& values)>;

  // Once in a process, before it is confined. They grow as far as its own does. False if there can be none.
  static bool make_stacks();

  Turns(Progress& cursor, Answerer answerer) : cursor_(cursor), answerer_(std::move(answerer)) {}

  // Calls `step` for each of the bunch's lanes. While one runs, the cursor is at it and the bunch ends after
  // it. It must not throw. False if the calls took so long that the rest were abandoned, even halfway.
  bool take(detail::Bunch& bunch, const std::function<void(int lane)>& step);

  // From within `step`. If this is true, answer() has the answer.
  [[gnu::always_inline]] bool ask(const Topic& topic, const Vec& position, double time, double height = 0) {
    if (is_overdue_) return false;
    if (exceptions_->caught || exceptions_->uncaught > 0) return false;  // all stacks share that record
    const int lane = cursor_.lane;
    topics_[lane] = topic;
    set_lane(questions_.positions, lane, position);
    questions_.times[lane] = time;
    questions_.heights[lane] = height;
    asking_ |= LaneMask{1} << lane;
    pass_on(places_[lane]);
    return (answered_ >> cursor_.lane & 1) != 0;
  }
  double answer(int axis = 0) const { return answers_[axis][cursor_.lane]; }

 private:
  struct Place {  // where a stack's code goes on
    std::uintptr_t stack, frame, code;
  };
  struct Exceptions {  // __cxa_eh_globals, of the Itanium ABI
    const void* caught;
    unsigned uncaught;
  };

  // swapcontext() makes a system call, and Boost's switch sets the float mode. Either costs more than a read.
  [[gnu::always_inline]] void pass_on(Place& own) {
    if (std::atomic_ref(cursor_.looks).load(std::memory_order_relaxed) != looks_) [[unlikely]]
      abandon_if_slow();
    Place *from = &own, *to = &caller_;
    if (to_run_ != 0) {
      const int lane = std::countr_zero(to_run_);
      to_run_ &= to_run_ - 1;
      cursor_.move_to(lane);
      bunch_->size = lane + 1;
      to = &places_[lane];
    }
    Turns* self = this;
    asm volatile(
        "lea 1f(%%rip), %%rax\n"
        "mov %%rsp, (%1); mov %%rbp, 8(%1); mov %%rax, 16(%1)\n"
        "mov (%2), %%rsp; mov 8(%2), %%rbp; jmp *16(%2)\n"
        "1:"
        : "+D"(self), "+S"(from), "+d"(to)
        :
        : "rax", "rbx", "rcx", "r8", "r9", "r10", "r11", "r12", "r13", "r14", "r15", "xmm0", "xmm1", "xmm2",
          "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14",
          "xmm15", "cc", "memory");
  }
  static void begin(Turns* self);
  void answer_all();
  void abandon_if_slow();

  Progress& cursor_;
  const Answerer answerer_;
  const Exceptions* exceptions_ = nullptr;
  detail::Bunch* bunch_ = nullptr;
  const std::function<void(int)>* step_ = nullptr;
  LaneMask to_run_ = 0, asking_ = 0, answered_ = 0;
  bool is_overdue_ = false, is_abandoned_ = false;
  // A clock is too slow to read at every turn, so that begins only once the owner has looked in.
  std::uint8_t looks_ = 0;
  std::optional<std::clock_t> timed_from_;
  Place caller_{};
  Lanes<Place> places_{};
  Lanes<Topic> topics_{};
  Questions questions_{};
  alignas(64) Vecs answers_{}, more_answers_{};
};

}  // namespace tidewright::physics

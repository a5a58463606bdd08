#include "physics/view/turns.hpp"

#include <cxxabi.h>
#include <sys/mman.h>

#include <chrono>

namespace tidewright::physics {
namespace {

// Far from where the kernel puts anything else, so that nothing comes to lie in their way.
constexpr std::uintptr_t first_stack_end = 0x3000'0000'0000, stacks_apart = 32 * MiB + 4 * KiB;
constexpr std::size_t first_stack_bytes = 128 * KiB;
constexpr int lanes_min = 6;  // fewer are quicker by themselves
// Then each lane runs to its end. While they take turns, the worker's owner cannot see an endless loop.
constexpr std::chrono::milliseconds time_max{100};

std::uintptr_t end_of_stack(int lane) { return first_stack_end + lane * stacks_apart; }

}  // namespace

bool Turns::make_stacks() {
#ifdef TIDEWRIGHT_SANITIZED
  return false;  // a sanitizer would lose track of them
#endif
  for (int lane = 0; lane < batch_size_max; ++lane) {
    void* const wanted = std::bit_cast<void*>(end_of_stack(lane) - first_stack_bytes);
    if (mmap(wanted, first_stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN,
             -1, 0) != wanted)
      return false;
  }
  return true;
}

void Turns::begin(Turns* self) {
  (*self->step_)(self->cursor_.lane);
  self->pass_on(self->places_[self->cursor_.lane]);
  __builtin_trap();
}

bool Turns::take(detail::Bunch& bunch, const std::function<void(int)>& step) {
  const int size = bunch.size;
  bunch_ = &bunch, step_ = &step;
  exceptions_ = reinterpret_cast<const Exceptions*>(abi::__cxa_get_globals());
  // Each begins as if called from address 0, and at its own place in a page, to spread them over the cache.
  for (int lane = 0; lane < size; ++lane)
    places_[lane] = {end_of_stack(lane) - std::uintptr_t{64} * (lane * 25 % 64) - 8, 0,
                     std::bit_cast<std::uintptr_t>(&begin)};
  const auto due = std::chrono::steady_clock::now() + time_max;
  is_overdue_ = is_abandoned_ = false;
  looks_ = std::atomic_ref(cursor_.looks).load(std::memory_order_relaxed);
  timed_from_.reset();
  for (to_run_ = field::first_lanes(size); to_run_ != 0; to_run_ = std::exchange(asking_, 0)) {
    pass_on(caller_);
    answer_all();
    is_overdue_ = std::chrono::steady_clock::now() > due;
  }
  bunch.size = size;
  return !is_abandoned_;
}

// As when each lane's object builds a table. Only processor time counts, so a busy machine changes nothing.
void Turns::abandon_if_slow() {
  const std::clock_t now = std::clock();
  if (!timed_from_) timed_from_ = now;
  is_abandoned_ = std::chrono::microseconds(now - *timed_from_) > time_max / 2;
  if (is_abandoned_) to_run_ = asking_ = 0;
}

void Turns::answer_all() {
  answered_ = 0;
  LaneMask left = asking_;
  for (int tries = 8; tries > 0 && std::popcount(left) >= lanes_min; --tries) {
    const Topic topic = topics_[std::countr_zero(left)];
    LaneMask alike = left & -left;
    for (int lane = 0; lane < batch_size_max; ++lane) alike |= LaneMask{topics_[lane] == topic} << lane;
    alike &= left;
    left &= ~alike;
    if (std::popcount(alike) < lanes_min) continue;
    const LaneMask done = answerer_(topic, alike, questions_, answered_ == 0 ? answers_ : more_answers_);
    for (LaneMask rest = answered_ == 0 ? 0 : done; rest != 0; rest &= rest - 1)
      set_lane(answers_, std::countr_zero(rest), lane_of(more_answers_, std::countr_zero(rest)));
    answered_ |= done;
  }
}

}  // namespace tidewright::physics

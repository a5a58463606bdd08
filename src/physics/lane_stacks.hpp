// A stack for each lane of a batch, and the passing of the turn from one to the next (detail::Round).
#pragma once

#include <optional>

#include "physics/bunch.hpp"

namespace tidewright::physics {

class LaneStacks {
 public:
  using Life = void (*)(void* argument, std::size_t lane);

  // Room for the stacks, with fences between them. Null, if the system refuses.
  static std::unique_ptr<FencedMemory> map();
  // A lane's first turn calls `life`, which must never return. What lies on a stack is never destroyed.
  LaneStacks(std::unique_ptr<FencedMemory> memory, Life life, void* argument);
  ~LaneStacks();

  const std::byte* bottom() const { return memory_->data(); }
  detail::Round& round() { return relay_.round; }
  // Gives each of these lanes a turn, from the lowest up. There must be one at least.
  void go_round(std::uint32_t lanes);

  // The rest are for a lane's own stack.
  // Ends the round early. No lane may have another turn.
  [[noreturn]] void break_off(std::size_t lane);
  // Crashes unless there is room for the engine to do much, such as fetch a brick.
  static void probe();

 private:
  static constexpr std::size_t engine = batch_size_max;  // as a lane

  struct Relay {  // the assembly code knows its layout
    detail::Round round;
    std::array<std::size_t, engine + 1> next;
    std::array<void*, engine + 1> stack_pointers;
  };

  Relay relay_{};
  std::uint32_t linked_ = 0;  // the lanes that `next` leads through
  std::unique_ptr<FencedMemory> memory_;
  std::optional<ByteView> threads_stack_;  // during a round, if there is an AddressSanitizer
};

}  // namespace tidewright::physics

// The linker sends the physics' calls of __tls_get_addr here.
#include "physics/runtime/thread_locals.hpp"

#include <atomic>
#include <bit>

namespace tidewright {
namespace {

struct Variable {  // as the x86-64 ABI has it
  std::size_t module, offset;
};

constinit ThreadLocalPlaces places{};
constinit std::atomic<bool> used_the_threads = false;

}  // namespace

bool tidewright_place_thread_locals(const ThreadLocalPlaces& chosen) {
  places = chosen;
  return !used_the_threads;
}

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names
extern "C" void* __real___tls_get_addr(const Variable*);
extern "C" void* __wrap___tls_get_addr(const Variable* variable) {
  if (places.lanes == 0) {
    if (!used_the_threads.load(std::memory_order_relaxed)) used_the_threads = true;
    return __real___tls_get_addr(variable);
  }
  const std::size_t height =
      std::bit_cast<std::size_t>(__builtin_frame_address(0)) - std::bit_cast<std::size_t>(places.stacks);
  const std::size_t lane = height / ThreadLocalPlaces::stack_spacing_bytes;
  return (lane < places.lanes ? places.of_lanes + lane * places.block_bytes : places.of_the_rest) +
         variable->offset;
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace tidewright

// What the engine knows of a physics' own heap (heap.cpp).
#pragma once

#include <cstddef>

namespace tidewright {

// A physics with more thread-local memory than this has variables of its own there.
constexpr std::size_t heap_thread_local_bytes = 256;

// What a frozen physics may allocate. Every lane holds some at once, so beyond this it takes no more turns.
constexpr std::size_t heap_unfrozen_bytes_max = 8 << 20;

enum class HeapMode {
  ordinary,
  whole,   // strings come from here too, which is for a physics that never hands one to the C++ library
  frozen,  // all blocks so far are read-only; later ones are not
};

// Says no if it cannot, as when a physics to be frozen has had memory from the node's heap.
extern "C" [[gnu::visibility("default")]] bool tidewright_set_heap_mode(HeapMode mode);
HeapMode heap_mode();

}  // namespace tidewright

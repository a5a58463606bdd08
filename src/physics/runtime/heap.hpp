// What the engine knows of a physics' own heap (heap.cpp).
#pragma once

#include <cstddef>

namespace tidewright {

// A physics with more thread-local memory than this has variables of its own there.
constexpr std::size_t heap_thread_local_bytes = 256;

// Makes all blocks so far read-only, or writable again. Later blocks are not affected.
// Says no if it cannot, or if the physics has had memory from the node's heap.
extern "C" [[gnu::visibility("default")]] bool tidewright_freeze_heap(bool frozen);

}  // namespace tidewright

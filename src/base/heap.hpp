// Where `new` finds its memory. It is glibc's heap, which catches a double free by a user's physics or a
// library of file formats. But a node's threads pass most of their buffers to each other, and would spend an
// eighth of their time in it (journal/the-heap.md).
#pragma once

namespace tidewright {

// For `new`, and not for `malloc`. Call it before the first `new` of the process.
void use_jemalloc();

// From now on, the pages of small blocks go back to the system only once they have been free for seconds,
// however many lie together. A node frees a leg's worth at once, and soon needs as much again.
void keep_free_pages();

// Gives the free pages of both heaps back to the system.
void trim_heaps();

}  // namespace tidewright

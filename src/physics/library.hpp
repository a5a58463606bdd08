// A job's physics as code in this process: built in, or loaded from the job's own bytes.
#pragma once

#include <tidewright/physics.hpp>

#include "field/kernels/kernels.hpp"
#include "job/job.hpp"
#include "physics/fenced_memory.hpp"
#include "physics/guard.hpp"
#include "physics/runtime/heap.hpp"
#include "physics/runtime/thread_locals.hpp"

namespace tidewright::physics {

class Library {
 public:
  static Result<std::unique_ptr<Library>> open(const job::Physics& physics);
  ~Library();

  const detail::Entry& entry() const { return *entry_; }
  detail::Entry::Step step_for(field::InstructionSet set) const {
    return set == field::InstructionSet::plain ? entry_->step : entry_->step_with_avx2;
  }
  Watchdog* watchdog() const { return watchdog_.get(); }  // none for a built-in physics
  std::uint32_t state_bytes() const { return (entry_->state_size + 7) / 8 * 8; }

  // Whether its globals, its thread-local variables, its heap and the physics itself are all that two calls
  // could share: it calls nothing that locks or keeps anything.
  bool is_self_contained() const { return is_self_contained_; }
  // A user's physics loaded once more, with globals and a heap of its own, and no watchdog.
  static Result<std::unique_ptr<Library>> open_copy(const job::Physics& physics);
  // For a self-contained copy. When frozen, its globals are read-only too. Says whether it could.
  bool set_heap_mode(HeapMode mode);

  struct ThreadLocals {
    std::size_t bytes = 0, alignment = 1;  // no bytes, if the physics has none of its own
    ByteView initial;                      // the rest begin as zeros
  };
  const ThreadLocals& thread_locals() const { return thread_locals_; }
  // For a self-contained copy. Says whether it could.
  bool place_thread_locals(const ThreadLocalPlaces& places);

 private:
  Library() = default;
  std::string path() const;

  const detail::Entry* entry_ = nullptr;
  bool is_self_contained_ = false, is_frozen_ = false;
  std::span<std::byte> globals_;  // whole pages
  ThreadLocals thread_locals_;
  int file_ = -1;
  void* handle_ = nullptr;
  std::unique_ptr<Watchdog> watchdog_;
};

// Room for instances of a physics.
class PhysicsMemory {
 public:
  explicit PhysicsMemory(const detail::Entry& entry, std::size_t count = 1)
      : size_(entry.size), memory_(count * size_ + entry.alignment) {
    std::size_t room = count * size_ + entry.alignment;
    std::align(entry.alignment, count * size_, place_, room);
  }
  void* place(std::size_t which = 0) const { return static_cast<std::byte*>(place_) + which * size_; }
  bool freeze() { return memory_.freeze(); }

 private:
  const std::size_t size_;
  FencedMemory memory_;
  void* place_ = memory_.data();
};

// Null, if there is none of that name.
const detail::Entry* builtin_named(std::string_view name);

}  // namespace tidewright::physics

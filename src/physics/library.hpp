// A job's physics as code in this process: built in, or loaded from the job's own bytes.
#pragma once

#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/guard.hpp"

namespace tidewright::physics {

class Library {
 public:
  static Result<std::unique_ptr<Library>> open(const job::Physics& physics);
  ~Library();

  const detail::Entry& entry() const { return *entry_; }
  Watchdog* watchdog() const { return watchdog_.get(); }  // none for a built-in physics
  // Its global variables, if it calls nothing that allocates, locks, catches or prints. Then these and
  // the physics itself are all that a jump out of its code could leave in disorder.
  std::optional<ByteView> globals_if_self_contained() const { return globals_; }
  std::uint32_t state_bytes() const { return (entry_->state_size + 7) / 8 * 8; }

 private:
  Library() = default;
  std::string path() const;

  const detail::Entry* entry_ = nullptr;
  std::optional<ByteView> globals_;
  int file_ = -1;
  void* handle_ = nullptr;
  std::unique_ptr<Watchdog> watchdog_;
};

// Null, if there is none of that name.
const detail::Entry* builtin_named(std::string_view name);

}  // namespace tidewright::physics

// What a physics is doing just now. A worker keeps this in shared memory, so that whatever becomes of
// the worker, its owner can name the particle.
#pragma once

#include <string>
#include <tidewright/physics.hpp>

#include "job/job.hpp"

namespace tidewright::physics {

enum class Function : std::uint8_t { none, globals, constructor, seed, step, record };

struct Progress : detail::Cursor {
  static constexpr int whole_batch = -1;  // as a lane

  std::uint64_t calls;  // with the lane, it stands still only in an endless loop
  Function function;    // that was called last
  // A batch's step sampled a fill value for one particle, which the engine cannot identify.
  std::uint8_t one_is_missing;
  std::uint8_t has_many_objects;  // or has had: see Interleaver
  std::uint8_t looks;             // the owner's, which it takes ten times a second while it waits
  std::uint32_t member;
  Lanes<std::uint64_t> id;
  Lanes<Step> step;
  std::array<char, 1000> last_words;  // of a worker that gave up: what the physics did

  // Whether the call has sampled a fill value, for its lane or for any of a whole batch.
  bool met_fill_value() const {
    return function == Function::step &&
           (one_is_missing != 0 ||
            (lane == whole_batch ? missing : missing >> (lane & (batch_size_max - 1)) & 1) != 0);
  }
  // Any bytes will do. `words` are such as "threw an exception", and are cut short if they are long.
  Error blame(const job::Job& job, std::string_view words) const;
  // Ends this process. Safe in a signal's handler.
  [[noreturn]] void give_up(std::string_view what, std::string_view more = "");
};

// For a fault of a batch that none of its particles has alone.
constexpr std::string_view only_together =
    ", in a batch with this particle, but for none alone. Particles must not depend on each other";

}  // namespace tidewright::physics

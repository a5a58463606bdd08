// Where a physics whose steps take turns finds its thread-local variables: each lane is a thread to it.
#pragma once

#include <cstddef>

namespace tidewright {

struct ThreadLocalPlaces {
  static constexpr std::size_t stack_spacing_bytes = 2 << 20;

  const std::byte* stacks;  // a lane is known by its stack
  std::size_t lanes;
  std::byte* of_lanes;  // one block after another
  std::size_t block_bytes;
  std::byte* of_the_rest;  // for code on any other stack
};

// Says no if the physics has used one already, since it may have kept the address.
extern "C" [[gnu::visibility("default")]] bool tidewright_place_thread_locals(const ThreadLocalPlaces&);

}  // namespace tidewright

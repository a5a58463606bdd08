// Memory that this process's children can map too. Safe on any thread.
#pragma once

#include <cstdint>
#include <optional>

namespace tidewright {

// Set TIDEWRIGHT_PHYSICS_IN_CHILD to compare the two sides of journal/guarding-physics.md.
bool physics_runs_in_child();

struct SharedPlace {
  std::uint64_t mapping = 0;  // never used twice
  int file = -1;
  std::uint64_t file_bytes = 0, offset = 0;

  void serialize(auto& archive) { archive(mapping, file, file_bytes, offset); }
};

void* map_shared(std::size_t bytes);
void forget_shared(void* mapping);
std::optional<SharedPlace> shared_place_of(const void* address);

}  // namespace tidewright

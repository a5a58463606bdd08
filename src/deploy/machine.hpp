// What this process may use of its machine, and the memory that a node takes there unless it is told.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidewright::deploy {

// The tightest of the process's control groups and their ancestors, of either version.
struct CgroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  std::uint64_t cores = UINT64_MAX;  // rounded up

  static CgroupLimits read(const std::filesystem::path& root = "/");
};

// By the process's affinity and its control groups.
unsigned usable_cores();

struct Machine {
  std::uint64_t memory_bytes = 0;    // within the control groups' limits
  std::uint64_t bytes_per_core = 0;  // of the whole machine, which others may be using
  std::uint64_t address_space_bytes = UINT64_MAX;

  static Machine here();
};

struct NodeMemory {
  std::uint64_t field_bytes = 0, particle_bytes = 0;
};

// For each of `nodes` that share the machine.
NodeMemory default_memory(const Machine& machine, unsigned nodes, unsigned threads);

}  // namespace tidewright::deploy

// What a home asks of its node's store.
#pragma once

#include "store/chunk.hpp"

#include <algorithm>
#include <functional>

namespace tidewright::store {

// Of the chunks that a job's homes have on their way to the disks. A disk is busy only if they last for a
// whole sync, and the journey to it.
constexpr std::size_t unstored_bytes_max(std::size_t particle_memory_bytes) {
  return std::clamp(particle_memory_bytes / 32, 16 * MiB, 64 * MiB);
}

class Keeper {
 public:
  virtual ~Keeper() = default;
  // Syncs the chunk on two disks, this node's if it can, and then calls `done`. It keeps trying,
  // with other nodes, for as long as the job is being traced. Callers bound what is outstanding.
  virtual void keep(ChunkKey key, SharedBytes chunk, std::function<void()> done) = 0;
  // From this node's disk, or else from any of `holders`. Fails within seconds if none can serve it.
  virtual void fetch_checkpoint(ChunkKey key, std::vector<NodeId> holders,
                                std::function<void(Result<Checkpoint>)> done) = 0;
};

}  // namespace tidewright::store

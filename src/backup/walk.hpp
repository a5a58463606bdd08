// Copies a done job's chunks from anywhere to anywhere, and lets only its true results pass. A shard is
// walked from its last leg to its first: the last must come to the outcome that was recorded at done, and
// each chunk names the outcome of the one before. So every chunk is proven before it is passed on.
#pragma once

#include <functional>

#include "store/chunk.hpp"

namespace tidewright::backup {

// Some shards of a job's results, or some pieces of its seeds.
struct Shards {
  JobId job = 0;
  bool of_seeds = false;
  std::uint32_t first = 0, end = 0, legs = 0;
  std::vector<std::uint64_t> outcomes;  // of each; none for seeds, or a job of 0.4.0

  // Chunks are numbered shard by shard, and leg by leg.
  std::uint64_t number_of(std::uint32_t shard, std::uint32_t leg = 0) const {
    return std::uint64_t{shard} * legs + leg;
  }
  store::ChunkKey key_of(std::uint64_t number) const;
  Shards part(std::uint32_t from, std::uint32_t to) const;
  void serialize(auto& archive) { archive(job, of_seeds, first, end, legs, outcomes); }
};

// Whether these bytes are the intact chunk that is wanted, of the run that was confirmed.
using Proof = std::function<bool(ByteView)>;
// Gives a copy of the chunk that has passed the proof.
using ChunkSource = std::function<Result<SharedView>(std::uint64_t number, const Proof&)>;
using ChunkSink = std::function<Result<>(std::uint64_t number, SharedView)>;

// Numbers fall by one from call to call.
Result<> walk(const Shards& shards, const ChunkSource& source, const ChunkSink& sink);

}  // namespace tidewright::backup

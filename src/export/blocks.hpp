// Turns tracks, which hold records, into blocks, which hold an array for each variable.
#pragma once

#include "export/layout.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

struct Block {
  std::uint64_t index = 0;
  std::uint64_t rows = 0;     // in use; only the last block has fewer than Layout::block_rows
  std::vector<Bytes> arrays;  // by variable, row after row, each with room for block_rows
};

using BlockSink = std::function<Result<>(const Block&)>;

struct BlockRange {
  std::uint64_t first = 0, end = 0;

  auto operator<=>(const BlockRange&) const = default;
  void serialize(auto& archive) { archive(first, end); }
};

// Gives the sink each of the blocks in order, and returns the digest of their records. The sink runs
// on another thread while the next block fills. Fails if the source skips or repeats a trajectory,
// or gives a prefix when `partial` is false.
Result<job::Digest> for_each_block(const job::Job& job, const Layout& layout, const job::TrackSource& source,
                                   BlockRange blocks, bool partial, const BlockSink& sink);

}  // namespace tidewright::exports

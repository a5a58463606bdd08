// Results as they cross a link, without loss. Those of one visit lie close together, so a block of items has
// a base for each of their words, and each word goes as its distance from that, in as few bits as the block
// needs. A home has few of a member's shards, so ids count within a list of those.
//
// The packed form is a stream of bits: the list, and then the blocks, each with its count and its columns.
#pragma once

#include <optional>

#include "base/arithmetic.hpp"
#include "ledger/results.hpp"

namespace tidewright::ledger {

// For one thread at a time. Every item begins with a ParticleId.
class ResultPacker {
 public:
  explicit ResultPacker(const job::Job& job)
      : shard_size_(job.plan.shard_size), shards_(job.shards_per_member()) {}

  // The items that begin at `breaks`, which ascend and count bytes, may lie far from those before.
  // Nothing, if packing saves too little. The view lasts until the next call.
  std::optional<ByteView> pack(ByteView items, std::size_t item_bytes,
                               std::span<const std::size_t> breaks = {});

 private:
  void list_shards(ByteView items, std::size_t item_bytes);

  const std::uint32_t shard_size_, shards_;
  std::vector<std::uint32_t> listed_, ids_;
  std::vector<std::uint32_t> places_;  // by shard: 1 + its place in the list, or 0
  Bytes room_;
};

// Safe on any bytes. False unless they fill `items` exactly.
bool unpack_results(const job::Job& job, ByteView packed, std::span<std::byte> items, std::size_t item_bytes);
// No packed form is smaller than this allows, so a receiver need not believe a larger claim.
constexpr std::size_t packing_ratio_max = 128;

}  // namespace tidewright::ledger

// Where each of a node's chunks lies. It lives in memory, and is rebuilt from the logs at every start.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "store/holding.hpp"

namespace tidewright::store {

struct Place {
  std::string file;
  std::uint64_t offset = 0;

  bool operator==(const Place&) const = default;
};

struct Entry {
  Place place;
  std::uint64_t fingerprint = 0;
  Tally tally;
  std::uint32_t bytes = 0;
  std::vector<std::uint32_t> slice_offsets;
  std::uint64_t before = 0;

  // For a checked chunk.
  static Entry of(ByteView chunk, Place place);
};

class Inventory {
 public:
  const std::map<ChunkKey, Entry>& entries() const { return entries_; }
  const Entry* find(ChunkKey key) const;
  std::uint64_t bytes() const { return bytes_; }
  std::vector<Holding> holdings() const;
  std::vector<Holding> holdings(ShardKey shard) const;
  // Those of which a chunk has come or gone since the last call.
  std::set<ShardKey> take_changed() { return std::exchange(changed_, {}); }

  void add(ChunkKey key, Entry entry);  // unless the key is there already
  void remove(ChunkKey key);
  void remove(JobId job);

 private:
  using Runs = std::map<ChunkKey, Holding>;  // by their last chunks

  bool is_joined(ChunkKey key) const;
  void add_run(std::uint32_t first_leg, ChunkKey last);

  std::map<ChunkKey, Entry> entries_;
  Runs runs_;  // kept up to date, since every report asks for them and chunks are far more
  std::set<ShardKey> changed_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tidewright::store

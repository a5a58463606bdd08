// Bricks for one machine, loaded when they are first asked for. Safe on any thread.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/shared_memory.hpp"
#include "dataset/source.hpp"

namespace tidewright::physics {

class LocalBricks final : public field::BrickProvider {
 public:
  // It keeps about `memory_bytes` of them, and drops the one that was used longest ago.
  // Wind files take a quarter as much again. Each is made on that many `threads`.
  LocalBricks(const field::Bricks& bricks, std::size_t memory_bytes, std::size_t threads = 1);

  Result<field::BrickValues> get(field::BrickKey key) override;
  bool has(field::BrickKey key);
  // Lets new bricks take the memory of all that are of other members or snapshots.
  void keep_only(std::uint32_t member, std::array<std::uint32_t, 2> snapshots);
  // From now on, a thread that would wait for a brick makes that of a later one of these snapshots instead.
  // They must all fit. Call it before any other thread has this.
  void read_ahead_through(std::vector<std::uint32_t> snapshots) { ahead_ = std::move(snapshots); }
  // From now on, a brick of either snapshot is made side by side with the other's. Likewise.
  void read_together(std::array<std::uint32_t, 2> snapshots) { pair_ = snapshots; }
  void spare_unneeded(dataset::Source::Excuse excuse) { source_.spare_unneeded(std::move(excuse)); }

 private:
  struct Loading {
    std::once_flag once;
    std::atomic<bool> has_begun = false, is_done = false;
    Result<> outcome;
    std::shared_ptr<SharedMemory> memory;
    std::vector<std::size_t> fresh_pages;  // their offsets in it
  };
  struct Entry {
    field::BrickKey key;
    std::shared_ptr<float> values;
    std::shared_ptr<Loading> loading;
  };
  Entry entry_for(field::BrickKey key);
  void load(const Entry& entry);
  bool has_all_but(field::BrickKey key);  // of its snapshot
  std::shared_ptr<float> make_room(Loading& loading);
  void map_memory();
  void drop(std::list<Entry>::iterator entry);

  const field::Bricks& bricks_;
  dataset::Source source_;
  const std::size_t bricks_max_, threads_;
  std::vector<std::uint32_t> ahead_;
  std::optional<std::array<std::uint32_t, 2>> pair_;
  std::mutex mutex_;         // for all that follows
  std::list<Entry> by_use_;  // the latest first
  std::map<field::BrickKey, std::list<Entry>::iterator> by_key_;
  std::list<std::shared_ptr<float>> dropped_;  // some may still be in use
  std::shared_ptr<SharedMemory> memory_;       // so that a worker needs no copies
  std::size_t bytes_used_ = 0, bytes_populated_ = 0;
};

constexpr std::size_t local_brick_bytes_max = 40 * MiB;  // without its halo

// Bricks that suit a single machine, which traces this many particles together.
field::BrickShape local_shape(const field::Description& field, double dt, std::uint64_t particles);

}  // namespace tidewright::physics

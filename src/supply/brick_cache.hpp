// The bricks that a node holds, for all its jobs, within its field memory. Safe on any thread.
//
// Bricks behind the frontier are evicted first, oldest first, and then the least recently used.
// Those far behind go even if there is room: fresh memory is slow to get, and they are seldom wanted again.
// One that is in use is never evicted: if all are, the cache exceeds its size until they are let go.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/ids.hpp"
#include "field/brick.hpp"
#include "supply/arena.hpp"

namespace tidewright::supply {

// Room for one brick, which is in use for as long as anyone holds a pointer to it.
struct Slot {
  std::shared_ptr<float> values;
  std::atomic<bool> filled = false;
  // Generating a brick, or interleaving one that was fetched, is quick, so other threads wait for it.
  // Reading files is not, so they do without.
  std::once_flag finished;
  std::atomic<bool> being_filled = false;

  // True if the caller is now the one to fill it, and must clear being_filled afterwards.
  bool take_to_fill() {
    if (being_filled.exchange(true)) return false;
    if (filled) being_filled = false;
    return !filled;
  }
};

class BrickCache {
 public:
  explicit BrickCache(std::size_t memory_bytes) : memory_bytes_(memory_bytes) {}

  // While the job is open, `file_bytes` of the field memory are left to the FileSupply. A large cache also
  // leaves `homes_bytes` to the job's homes, as far as it can spare them.
  void open(JobId job, std::size_t brick_bytes, bool backward, std::size_t file_bytes,
            std::size_t homes_bytes = 0);
  void close(JobId job);
  void drop(JobId job, std::uint32_t member);
  // No particle nearby needs a snapshot that comes before this one in the order traced.
  void set_frontier(JobId job, std::uint32_t member, std::uint32_t snapshot);

  bool contains(JobId job, field::BrickKey key) const;
  // The brick's slot, unfilled if it is new. Null if the job is not open.
  std::shared_ptr<Slot> claim(JobId job, field::BrickKey key);

  std::size_t capacity_bytes() const { return capacity_bytes_; }
  // Whether a brick may be loaded before it is needed at the frontier. Part of the cache is kept
  // back, so that the frontier's own bricks need not evict those that were loaded early.
  bool has_room_ahead() const;

 private:
  struct Key {
    JobId job;
    std::uint32_t member;
    std::int64_t order;  // of the snapshot, as traced
    field::BrickIndex brick;
    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    std::shared_ptr<Slot> slot;
    std::list<Key>::iterator use;
  };
  struct Shelf {
    std::size_t brick_bytes = 0;
    bool backward = false;
    std::size_t left_bytes = 0;                       // to others
    std::map<std::uint32_t, std::int64_t> frontiers;  // by member
    std::map<std::uint32_t, std::int64_t> furthest;   // that each frontier has been
    std::int64_t kept_behind = 1;                     // snapshots: as far as tracing has been seen to go back
    std::size_t live_bricks = 0;                      // not behind the frontier

    std::int64_t order_of(std::uint32_t snapshot) const {
      return backward ? -std::int64_t{snapshot} : snapshot;
    }
    bool is_live(const Key& key) const;
  };
  using Entries = std::map<Key, Entry>;

  void fit_capacity();
  Entries::iterator first_unused(JobId job, std::uint32_t member, std::int64_t end_order);
  Entries::iterator victim();
  Entries::iterator erase(Entries::iterator entry);

  const std::size_t memory_bytes_;
  std::atomic<std::size_t> capacity_bytes_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<Arena> arena_;
  std::map<JobId, Shelf> shelves_;
  Entries entries_;
  std::list<Key> uses_;  // least recent first
};

}  // namespace tidewright::supply

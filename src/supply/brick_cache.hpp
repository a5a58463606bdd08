// The bricks that a node has, for all its jobs. Safe on any thread.
//
// Bricks that the node has left behind are evicted first, oldest first, and then the least recently used.
// Those behind go even if there is room: fresh memory is slow to get, and they are seldom wanted again. A
// small cache keeps them for as far as tracing has been seen to go back, and a large one only if that pays.
// One that is in use is never evicted: if all are, the cache exceeds its size until they are let go.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/ids.hpp"
#include "field/brick.hpp"
#include "supply/arena.hpp"

namespace tidewright::supply {

class KeptParts;
struct Pin;

// Room for one brick, which is in use for as long as anyone holds a pointer to it.
class Slot {
 public:
  // Without an arena, or if that is full, the values lie on the heap.
  Slot(std::shared_ptr<Arena> arena, std::size_t bytes) : arena_(std::move(arena)), bytes_(bytes) {}

  // The memory is taken by the first call, on any thread.
  float* room();

  std::atomic<bool> fetched = false;       // all its parts are in place, or in `parts`
  std::shared_ptr<const KeptParts> parts;  // from just before it is fetched, until it is finished
  std::once_flag finishing;                // it is generated, woven or interleaved
  std::atomic<bool> is_finished = false;
  std::weak_ptr<const Pin> pin;  // on the event loop only

 private:
  const std::shared_ptr<Arena> arena_;
  const std::size_t bytes_;
  std::once_flag taking_;
  std::shared_ptr<float> values_;
};

class BrickCache {
 public:
  explicit BrickCache(std::size_t memory_bytes)
      : memory_bytes_(memory_bytes), capacity_bytes_(memory_bytes) {}

  void set_capacity(std::size_t bytes);  // at most the memory
  void open(JobId job, std::size_t brick_bytes, bool backward);
  void close(JobId job);
  // As in JobSupply.
  void set_oldest(JobId job, std::uint32_t member, std::optional<std::uint32_t> snapshot);

  // Of the capacity, what takes no memory yet.
  std::size_t untouched_bytes();

  // Null if it is not here.
  std::shared_ptr<Slot> find(JobId job, field::BrickKey key);
  // The brick's slot, empty if it is new. Null if the job is not open.
  std::shared_ptr<Slot> claim(JobId job, field::BrickKey key);

 private:
  struct Key {
    JobId job;
    std::uint32_t member;
    std::int64_t order;  // of the snapshot, as traced
    field::BrickIndex brick;
    auto operator<=>(const Key&) const = default;
    friend std::size_t hash_value(const Key& key) {
      return boost::hash_value(std::tie(key.job, key.member, key.order, key.brick));
    }
  };
  struct Entry {
    std::shared_ptr<Slot> slot;
    std::list<Key>::iterator use;
    std::uint64_t used_at = 0;  // by the count of claims
  };
  struct Progress {
    std::int64_t oldest, furthest;  // that `oldest` has been
    std::int64_t dropped_before = std::numeric_limits<std::int64_t>::min();
    std::size_t snapshot_bricks = 0;  // the most that one dropped snapshot had
  };
  struct Opened {
    std::size_t brick_bytes = 0;
    bool backward = false;
    std::shared_ptr<Arena> arena;  // from its first brick on
    bool uses_heap = false;
    std::map<std::uint32_t, Progress> members;
    std::set<std::uint32_t> ended;   // those that need no more bricks, and may still have some
    std::int64_t kept_behind = 1;    // snapshots: as far as tracing has been seen to go back
    std::int64_t earned_behind = 0;  // as far as it has gone back often enough to pay for the room
    std::size_t misses = 0;          // of dropped bricks, since that last grew
    bool reads_behind = false;       // its physics looks at earlier times, so only disuse tells what can go

    std::int64_t order_of(std::uint32_t snapshot) const {
      return backward ? -std::int64_t{snapshot} : snapshot;
    }
  };
  using Entries = std::map<Key, Entry>;

  std::shared_ptr<Slot> use(const Key& key);
  void drop_passed(JobId job, std::uint32_t member, Progress& progress);
  static void note_miss(Opened& opened, const Progress& progress, std::int64_t order);
  void make_room(std::size_t bytes);
  void trim_beyond_capacity(const Opened& needy);
  bool may_add_arena(std::size_t bytes) const;
  Entries::iterator first_unused(JobId job, std::uint32_t member, std::int64_t end_order);
  Entries::iterator first_stale(JobId job, std::uint32_t member, std::int64_t first_kept);
  Entries::iterator victim();
  Entries::iterator erase(Entries::iterator entry);

  const std::size_t memory_bytes_;
  std::mutex mutex_;
  std::size_t capacity_bytes_, used_bytes_ = 0;
  std::map<JobId, Opened> jobs_;
  Entries entries_;
  boost::unordered_flat_map<Key, Entry*> index_;
  std::uint64_t claims_ = 0;  // of new bricks
  std::list<Key> uses_;       // least recent first
};

}  // namespace tidewright::supply

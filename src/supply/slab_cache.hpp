// The slabs that a node has read, within a bound. Tracing moves through the snapshots in order, so
// what goes first is what lies furthest behind, and not what has waited longest for its turn.
#pragma once

#include <map>

#include "base/ids.hpp"
#include "field/slab.hpp"

namespace tidewright::supply {

// Sorts each member's slabs in the order traced.
struct SlabName {
  JobId job = 0;
  std::uint32_t member = 0;
  std::int64_t progress = 0;
  field::SlabKey key;

  bool same_member(const SlabName& other) const { return job == other.job && member == other.member; }
  auto operator<=>(const SlabName&) const = default;
};

class SlabCache {
 public:
  void resize(std::size_t bytes_max) {
    bytes_max_ = bytes_max;
    make_room(0);
  }
  std::size_t bytes_max() const { return bytes_max_; }
  bool contains(const SlabName& name) const { return slabs_.contains(name); }
  // Null if it is not here. A slab is not evicted while the pointer is held.
  field::SharedSlab use(const SlabName& name);
  void add(const SlabName& name, field::SharedSlab slab);
  void drop(JobId job);

  // Evicts until `bytes` more fit, or nothing is left. False if slabs in use prevent that.
  bool make_room(std::size_t bytes);
  // The same for reading `ahead`, which is worth only the room of slabs that tracing has left behind.
  bool make_spare_room(std::size_t bytes, const SlabName& ahead);

 private:
  struct Entry {
    field::SharedSlab slab;
    std::uint64_t used_at;  // on the clock of bytes_added_
  };
  using Slabs = std::map<SlabName, Entry>;

  bool fits(std::size_t bytes) const { return bytes_ + bytes <= bytes_max_; }
  bool is_stale(const Entry& entry) const;
  Slabs::iterator victim();
  Slabs::iterator evict(Slabs::iterator slab);

  std::size_t bytes_max_ = 0;
  std::size_t bytes_ = 0;
  std::uint64_t bytes_added_ = 0;
  Slabs slabs_;
};

}  // namespace tidewright::supply

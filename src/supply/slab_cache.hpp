// The slabs that a node has read, for all its jobs, within a bound.
//
// Tracing passes through the snapshots in order, so the cache can tell what will be wanted last. It evicts
// first what every asker has left behind, and then what lies furthest ahead of the nearest asker. Evicting
// the least recently used would throw out just what the next asker is about to want.
// What every asker has left far behind goes even if there is room, since fresh memory costs more than
// reading.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "dataset/dataset.hpp"
#include "supply/cursors.hpp"

namespace tidewright::supply {

// The same in every job that has the slab.
using SlabId = dataset::Identity;

struct SlabIdHash {
  std::size_t operator()(const SlabId& id) const { return id[0]; }
};

class SlabCache {
 public:
  // `on_shortage` hears when slabs that should make way are in use.
  SlabCache(const Cursors& cursors, std::function<void()> on_shortage)
      : cursors_(cursors), on_shortage_(std::move(on_shortage)) {}

  void resize(std::size_t bytes_max);
  std::size_t bytes_max() const { return bytes_max_; }

  bool contains(const SlabId& id) const { return slabs_.contains(id); }
  // Null if it is not here. A slab is not evicted while the pointer is held.
  field::SharedSlab use(const SlabId& id);
  void add(const SlabId& id, Moment moment, field::SharedSlab slab);

  // Evicts the member's slabs that all askers have passed. Some particles lag by `lag_time`, and lost ones go
  // back as far as `far_time`. Slabs are kept for the latter only within the room that the member has earned,
  // and so are those of members that have ended.
  // Once one from beyond that is read again, this does nothing until the cache has been emptied.
  void drop_passed(std::uint64_t member, double lag_time, double far_time);

  double distance(Moment moment) const { return cursors_.distance(moment); }
  // Of this member, beside as many of the others that are in use, to judge by the slabs that are here.
  std::int64_t snapshots_that_fit(std::uint64_t member) const;

  // Evicts until `bytes` more fit, and says whether they do. Only slabs that nobody will come to, or that are
  // further off than `distance`, make way.
  bool make_room(std::size_t bytes, double distance = -1);

 private:
  struct Entry {
    field::SharedSlab slab;
    Moment moment;
  };
  struct Snapshot {
    std::deque<SlabId> ids;  // as they came
    std::uint64_t used_at = 0;
    std::size_t bytes = 0;
  };
  struct Victim {
    double distance;
    std::uint64_t used_at;
    Moment moment;
  };

  std::size_t bookkeeping_bytes() const;
  void drop_ended();
  void rank_victims();
  bool evict_from(Moment moment);

  const Cursors& cursors_;
  const std::function<void()> on_shortage_;
  std::size_t bytes_max_ = 0, bytes_ = 0;
  std::uint64_t uses_ = 0;
  boost::unordered_flat_map<SlabId, Entry, SlabIdHash> slabs_;
  std::map<Moment, Snapshot> snapshots_;
  std::set<Moment> dropped_, spared_;                  // from beyond the far time, and from within it
  std::map<std::uint64_t, std::size_t> earned_bytes_;  // by member
  bool has_read_again_ = false;
  // Ranking takes a pass over all snapshots and askers, so one serves for a while. The first to go is last.
  std::vector<Victim> victims_;
  std::size_t evicted_since_ranked_ = 0;
};

}  // namespace tidewright::supply

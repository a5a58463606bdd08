// The slabs that a node has read, for all its jobs, within a bound.
//
// Tracing passes through the snapshots in order, so the cache can tell what will be wanted last. It evicts
// first what every asker has left behind, and then what lies furthest ahead of the nearest asker. Evicting
// the least recently used would throw out just what the next asker is about to want.
#pragma once

#include <limits>
#include <list>
#include <map>
#include <unordered_map>

#include "base/ids.hpp"
#include "dataset/dataset.hpp"
#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::supply {

// The same in every job that has the slab.
using SlabId = dataset::Identity;

struct SlabIdHash {
  std::size_t operator()(const SlabId& id) const { return id[0]; }
};

// One snapshot of one member, likewise.
struct Moment {
  std::uint64_t member = 0;  // a hash
  double time = 0;

  static Moment of(const field::Description& field, std::uint32_t member, std::uint32_t snapshot);
  auto operator<=>(const Moment&) const = default;
};

class SlabCache {
 public:
  static constexpr double never = std::numeric_limits<double>::infinity();

  explicit SlabCache(const platform::Clock& clock) : clock_(clock) {}

  void resize(std::size_t bytes_max);
  std::size_t bytes_max() const { return bytes_max_; }

  bool contains(const SlabId& id) const { return slabs_.contains(id); }
  // Null if it is not here. A slab is not evicted while the pointer is held.
  field::SharedSlab use(const SlabId& id);
  void add(const SlabId& id, Moment moment, field::SharedSlab slab);

  // An asker wants `wanted` now, and needs nothing that is traced before the time `oldest`.
  void note_asker(JobId job, platform::Peer asker, Moment wanted, double oldest, bool backward);
  void forget_askers(JobId job);
  // How far it is, in the field's time, ahead of the nearest asker that will come to it. Or `never`.
  double distance(Moment moment) const;

  // Evicts until `bytes` more fit, and says whether they do. Only slabs that nobody will come to, or that are
  // further off than `distance`, make way.
  bool make_room(std::size_t bytes, double distance = -1);

 private:
  struct Entry {
    field::SharedSlab slab;
    Moment moment;
    std::list<SlabId>::iterator use;
  };
  struct Snapshot {
    std::list<SlabId> uses;  // least recent first
    std::uint64_t used_at = 0;
  };
  struct Asker {
    double oldest = 0, newest = 0;  // times, multiplied by the direction
    double direction = 1;
    platform::Instant heard_at;
  };
  struct Victim {
    double distance;
    std::uint64_t used_at;
    Moment moment;
  };

  void rank_victims();
  bool evict_from(Moment moment);

  const platform::Clock& clock_;
  std::size_t bytes_max_ = 0, bytes_ = 0;
  std::uint64_t uses_ = 0;
  std::unordered_map<SlabId, Entry, SlabIdHash> slabs_;
  std::map<Moment, Snapshot> snapshots_;
  std::map<std::uint64_t, std::map<std::pair<JobId, platform::Peer>, Asker>> askers_;  // by Moment::member
  // Ranking takes a pass over all snapshots and askers, so one serves for a while. The first to go is last.
  std::vector<Victim> victims_;
  std::size_t evicted_since_ranked_ = 0;
};

}  // namespace tidewright::supply

// Decides which of a job's slabs their owner leaves to stand-ins.
//
// A crowd's bricks go to many nodes, and all of those would wait for one owner's link and event loop. So once
// other nodes ask a tile for more than its size, the owner refers all askers, itself too, to a stand-in that
// changes with each snapshot (Readers::stand_in). A slab's first request settles who reads it, so it is still
// read once. Only in a tile that is asked for many times over are slabs referred that the owner has read.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>

#include "supply/readers.hpp"

namespace tidewright::supply {

// It refers to the job.
class Referrer {
 public:
  explicit Referrer(const job::Job& job);

  // Of every part that is asked of this node as its slab's first reader.
  struct Demand {
    field::SlabKey slab;
    std::uint32_t oldest = 0;  // as in Ask
    std::size_t points = 0;
    bool is_own = false;   // the asker is this node
    bool is_here = false;  // the slab has been read already
  };
  bool refers(const Demand& demand);

 private:
  using Order = std::int64_t;  // of a snapshot, as traced
  static constexpr Order never = std::numeric_limits<Order>::min() / 2, snapshots_remembered = 64;

  struct Tile {
    std::array<std::pair<Order, double>, snapshots_remembered> points_for_others{};
    Order hot_at = never, scorching_at = never;  // the furthest snapshots at which it was
  };
  // One slab of each snapshot. Bit n stands for the snapshot that is n before the furthest.
  struct Series {
    Tile* tile = nullptr;  // null if it is never referred
    Order furthest = 0;
    std::uint64_t asked = 0, referred = 0;
  };

  Order order_of(std::uint32_t snapshot) const { return job_.timeline.dt < 0 ? -Order{snapshot} : snapshot; }
  Series& series_of(field::SlabKey slab);
  void count(Tile& tile, const Demand& demand) const;

  const job::Job& job_;
  const Readers readers_;
  double hot_points_ = 0;                                         // that others ask of one snapshot of a tile
  std::map<std::pair<std::uint32_t, job::TileKey>, Tile> tiles_;  // by member too
  boost::unordered_flat_map<std::array<std::uint32_t, 3>, Series> series_;  // by member, variable and slab
};

}  // namespace tidewright::supply

// Which node reads a slab. It depends on the dataset and the view, so that jobs share their reading, and a
// later job finds the slab in the same node's disk cache.
//
// The owner of a tile reads the slabs in it. Pieces that are much larger than a tile, such as whole levels,
// go to the member's nodes in turn, and each snapshot begins elsewhere.
#pragma once

#include "field/slab.hpp"
#include "job/cut.hpp"
#include "job/job.hpp"
#include "membership/view.hpp"

namespace tidewright::supply {

using Spans = std::map<std::uint32_t, job::Ownership>;  // by member

// It refers to the job.
class Readers {
 public:
  explicit Readers(const job::Job& job);

  // The first choice among the nodes that are present, other than `avoided`. no_node if there is none.
  // Members that `spans` lacks have those of their pools.
  NodeId of(field::SlabKey slab, const membership::View& view, const Spans& spans,
            NodeId avoided = no_node) const;
  // Whether both lie in one tile, and so have the same reader in every view.
  bool share_tile(field::SlabKey a, field::SlabKey b) const;

 private:
  std::optional<field::Index> cell_in_tile(const field::Slabs& slabs) const;
  std::uint64_t turn_of(const field::Slabs& slabs, double nodes) const;

  const field::Description& field_;
  const job::BrickGrid& grid_;
  std::uint32_t teams_;
  std::vector<std::uint64_t> name_hashes_;  // by variable
};

}  // namespace tidewright::supply

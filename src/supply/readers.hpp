// Which node reads a slab. It depends on the dataset and the view, so that jobs share their reading, and a
// later job finds the slab in the same node's disk cache.
//
// The owner of a tile reads the slabs in it. Pieces that are much larger than a tile, such as whole levels,
// go to the member's nodes in turn, and each snapshot begins elsewhere.
//
// A bucket bills each request, and a small tile of a plain file takes a short one for each level. So there a
// node reads strips: many tiles' rows on a few levels, which lie together in the file. A strip keeps its
// reader from snapshot to snapshot, who thus knows which of its slabs will be asked for.
#pragma once

#include "field/slab.hpp"
#include "placement/owners.hpp"
#include "placement/pools.hpp"

namespace tidewright::supply {

using Spans = std::map<std::uint32_t, job::Ownership>;  // by member

// It refers to the job, and to its sector, which may change.
class Readers {
 public:
  explicit Readers(const job::Job& job, const job::Sector& sector = job::whole_cluster);

  // The first choice among the nodes that are present, other than `avoided`. no_node if there is none.
  // Members that `spans` lacks have their first ones. No two views may have the same version, unless they
  // have the same seats.
  NodeId of(field::SlabKey slab, const membership::View& view, const Spans& spans,
            NodeId avoided = no_node) const;
  NodeId of(field::SlabKey slab, const membership::View& view, const Spans& spans,
            const placement::NodeFilter& can_read) const;
  // The two halves of that, for a slab that is not stored together with other members'.
  const job::Ownership& owners_of(std::uint32_t member, const membership::View& view,
                                  const Spans& spans) const;
  NodeId among(const field::Slabs& slabs, const job::Ownership& owners,
               const placement::NodeFilter& can_read) const;
  // One of the member's first nodes, by the hash alone. no_node if none can serve.
  NodeId drawn_for(std::uint32_t member, std::uint64_t hash, const membership::View& view,
                   const placement::NodeFilter& can_serve) const;
  // Whether both lie in one tile or strip, and so have the same reader in every view.
  bool share_reader(field::SlabKey a, field::SlabKey b) const;
  // The first slab of its strip, and the one after the last. They are equal if it lies in none.
  std::array<std::uint32_t, 2> strip_around(field::SlabKey slab) const;

 private:
  const job::Ownership& first_owners(std::uint32_t member, std::uint32_t together,
                                     const membership::View& view) const;
  std::optional<field::Index> cell_in_tile(const field::Slabs& slabs) const;
  std::optional<std::uint64_t> strip_of(const field::Slabs& slabs) const;
  std::uint64_t turn_of(const field::Slabs& slabs, double nodes) const;

  const job::Job& job_;
  const job::Sector& sector_;
  const field::Description& field_;
  const job::BrickGrid& grid_;
  std::vector<std::uint64_t> name_hashes_;  // by variable
  // These follow from the view of this version, and this sector.
  mutable std::optional<std::pair<std::uint64_t, job::Sector>> basis_;
  mutable placement::Pools pools_;
  mutable std::map<std::pair<std::uint32_t, std::uint32_t>, job::Ownership>
      first_owners_;  // by place and count
};

}  // namespace tidewright::supply

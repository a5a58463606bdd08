// Which node reads a slab. It depends on the dataset and the view and never on the job, so that jobs share
// their reading, and a later job finds the slab in the same node's disk cache.
//
// The members lie in a row over the nodes, in equal stretches, and a member's slabs are hashed over its
// stretch. A node that is lost gives up only its own slabs, and one that joins takes few besides its own.
//
// A job that has nobody to share with does better. Its readers are the nodes that step each member now, so
// they follow the work. If those are few, their blocks hold whole slabs, and a slab that its owner reads need
// not be sent at all.
#pragma once

#include <functional>

#include "base/ids.hpp"
#include "field/slab.hpp"
#include "membership/view.hpp"

namespace tidewright::supply {

// Where particles are stepped, as far as is known.
struct Owners {
  // no_node if the member has many nodes.
  std::function<NodeId(std::uint32_t member, field::BrickIndex brick)> of_brick;
  std::function<std::span<const NodeId>(std::uint32_t member)> of_member;
};

// It refers to the description.
class Readers {
 public:
  explicit Readers(const field::Description& field);

  // The first choice among the nodes that are present, other than `avoided`. no_node if there is none.
  NodeId of(field::SlabKey slab, const membership::View& view, NodeId avoided = no_node) const;
  // A node that steps the slab's member: where they are few, the owner of the bricks at one end. no_node if
  // none is known, or the slab holds other members too.
  NodeId owner_of(field::SlabKey slab, const field::Bricks& bricks, const Owners& owners) const;

 private:
  std::uint64_t hash_of(field::SlabKey slab) const;

  const field::Description& field_;
  std::vector<std::uint64_t> name_hashes_;  // by variable
};

}  // namespace tidewright::supply

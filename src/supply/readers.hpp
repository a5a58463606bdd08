// Which node reads a slab. It depends on the dataset and the view and never on the job, so that jobs share
// their reading, and a later job finds the slab in the same node's disk cache.
//
// The members lie in a row over the nodes, in equal stretches, and a member's slabs are hashed over its
// stretch. A node that is lost gives up only its own slabs, and one that joins takes few besides its own.
//
// A job that has nobody to share with may do better: if a member has few nodes, their blocks hold whole
// slabs, and a slab that its owner reads need not be sent at all.
#pragma once

#include <functional>

#include "base/ids.hpp"
#include "field/slab.hpp"
#include "membership/view.hpp"

namespace tidewright::supply {

// The node that steps a member's brick. no_node if it is not known, or the member has many nodes.
using FindOwner = std::function<NodeId(std::uint32_t member, field::BrickIndex brick)>;

// It refers to the description.
class Readers {
 public:
  explicit Readers(const field::Description& field);

  // The first choice among the nodes that are present, other than `avoided`. no_node if there is none.
  NodeId of(field::SlabKey slab, const membership::View& view, NodeId avoided = no_node) const;
  // The owner of the brick in the middle of the slab. no_node if there is none, or the slab is a large part
  // of the field or is decoded along with others.
  NodeId owner_of(field::SlabKey slab, const field::Bricks& bricks, const FindOwner& owners) const;

 private:
  const field::Description& field_;
  std::vector<std::uint64_t> name_hashes_;  // by variable
};

}  // namespace tidewright::supply

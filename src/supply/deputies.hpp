// Whom an owner of hot wind sends its askers to. A crowd's bricks are shed to many nodes, which all want the
// same few slabs. So the owner names a deputy for each snapshot, from among those askers.
// The deputy gets each slab once, and cuts the parts. An owner then sends at most about twice what it reads.
//
// It is a hint, and nobody else keeps it: a deputy that fails costs its askers a second request to the owner.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "supply/messages.hpp"
#include "supply/shelf.hpp"

namespace tidewright::supply {

// Of one job.
class Deputies {
 public:
  // Notes what another node asks of this owner, and picks the parts that a deputy should send, if any.
  Referral refer(const Shelf& shelf, const membership::View& view, const Ask& ask);
  void note(const Ask& ask);  // of this node as a deputy

 private:
  // What has been asked of one slab's place lately, in slabs. Askers may be many snapshots apart.
  struct Demand {
    std::array<std::pair<std::uint32_t, float>, 16> by_snapshot{};

    bool add(std::uint32_t snapshot, float share);  // says whether it is hot, or probably will be
  };
  struct Member {
    std::map<NodeId, std::uint32_t> askers;  // with the snapshot that each last asked for
    std::map<std::pair<std::uint32_t, NodeId>, NodeId> named;  // by snapshot and share of the askers
    boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, Demand>
        demands;  // by variable and slab
    NodeId last_named = no_node;

    NodeId name(const membership::View& view, const Ask& ask);
  };

  std::map<std::uint32_t, Member> members_;
  std::uint64_t bytes_asked_ = 0;
};

}  // namespace tidewright::supply

// Which nodes step which members of an ensemble. Every node gets work in proportion to its share.
//
// A node keeps the members that it has, as far as its share goes, since their wind and homes are near it.
// The work that is left over is laid in a row, by member, and each node with room takes the next stretch.
#pragma once

#include "placement/blocks.hpp"

namespace tidewright::placement {

struct MemberDemand {
  double work = 0;
  std::vector<Share> held;  // the part of it that is on each node now; empty for a member that is new
};

// `nodes` are in order of id, and there is one at least. So are the nodes that each member gets.
std::map<std::uint32_t, std::vector<Share>> share_nodes(const std::map<std::uint32_t, MemberDemand>& members,
                                                        std::span<const Share> nodes);

}  // namespace tidewright::placement

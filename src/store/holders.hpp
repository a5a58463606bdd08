// Which nodes should hold a chunk. Pure functions of the view.
//
// A node's partners are those a half, a quarter and three quarters of the way round the ring of ids.
// That is far enough to be on another machine, spreads copies evenly, and keeps them within sets of
// four, so that few pairs of losses take both copies of anything. The rest of the ring follows.
// Large chunks take the partners in turn, since one connection may carry far less than a machine can.
#pragma once

#include <functional>
#include <span>

#include "membership/view.hpp"

namespace tidewright::store {

bool several_hosts_alive(const membership::View& view);

// Whether two of these nodes have different disks, on different hosts if several hosts are alive.
bool stored_twice(const membership::View& view, std::span<const NodeId> holders);
// The same, for a caller that asks often and so remembers several_hosts_alive(view).
bool stored_twice(const membership::View& view, std::span<const NodeId> holders, bool several_hosts);

// The best living node for one more copy, or no_node. `anchor` is the shard's home, or any one of its
// holders. The node has a disk that none of `holders` has, and another host if possible; a second copy
// never shares a host while several are alive. Present nodes come before slow ones.
NodeId next_holder(
    const membership::View& view, NodeId anchor, std::span<const NodeId> holders,
    const std::function<bool(NodeId)>& usable = [](NodeId) { return true; });
// The same, as if several hosts were alive or not, and beginning with the partner whose turn it is.
NodeId next_holder(const membership::View& view, NodeId anchor, std::span<const NodeId> holders,
                   const std::function<bool(NodeId)>& usable, bool several_hosts, std::uint32_t turn = 0);

}  // namespace tidewright::store

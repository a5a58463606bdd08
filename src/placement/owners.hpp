// Which node owns each tile of a field that is read from files. The owner reads the tile, and steps the
// particles in it unless a cut sheds them. Ownership follows from the field and the view, so it needs no
// agreement: a node that takes another for the owner only spends more time.
//
// Each member has a span of its pool's seats. Its tiles go round that span, row by row, and each layer and
// member begins elsewhere, so that a plume has many owners. The tiles of a node that cannot serve are
// scattered over the others, and no other tile moves. A cut may deal some tiles to other nodes than these
// fixed owners.
#pragma once

#include <functional>

#include "job/cut.hpp"
#include "job/job.hpp"

namespace tidewright::placement {

using NodeFilter = std::function<bool(NodeId)>;

// Turns go round the span, but the hash gives later seats their share. If that node cannot serve, the hash
// chooses another: from the span if possible, or else from the pool.
// no_node if none is found.
NodeId node_in_turn(std::uint64_t turn, std::uint64_t hash, const job::Ownership& owners,
                    const NodeFilter& can_serve);

// The owner of the tile that has this cell. no_node if none is found.
NodeId owner_of(const job::BrickGrid& grid, std::uint32_t member, field::Index cell,
                const job::Ownership& owners, const NodeFilter& can_serve);

job::TileKey tile_of(const job::BrickGrid& grid, field::Index cell);

// Gives these tiles those owners. The others keep theirs.
void reassign(job::Ownership& owners, std::map<job::TileKey, NodeId> tiles);

// The part of each node's seat that lies in the span.
std::map<NodeId, double> parts_in_span(const job::Ownership& owners);

// The cell by which a brick belongs to a tile.
field::Index middle_of(const job::Plan& plan, field::BrickIndex brick);

}  // namespace tidewright::placement

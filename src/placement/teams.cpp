#include "placement/teams.hpp"

#include "base/arithmetic.hpp"
#include "exchange/routes.hpp"

namespace tidewright::placement {

// Small crews are dealt in turn, so that a slow or lost machine costs each of them one node at most.
// Large ones send through gateways, and so must be whole groups as far as can be.
Team crew_of(NodeId node, Team team, std::uint32_t crews) {
  const NodeId place = team.includes(node) ? node - team.first : node % team.size;
  if (divide_up(team.size, crews) <= exchange::all_direct_nodes_max) {
    const std::uint32_t turn = place % crews;
    return {static_cast<NodeId>(team.first + turn), static_cast<NodeId>(divide_up(team.size - turn, crews)),
            static_cast<NodeId>(crews)};
  }
  const Team part = team_of(member_served_by(place, crews, team.size), crews, team.size);
  return {static_cast<NodeId>(team.first + part.first), part.size};
}

}  // namespace tidewright::placement

#include "placement/teams.hpp"

#include "base/arithmetic.hpp"
#include "exchange/routes.hpp"

namespace tidewright::placement {
namespace {

constexpr std::uint32_t whole = Allotment::whole;
// Sharing a node costs letters, so it must save more than this.
constexpr double excess_borne = 1.06;

bool whole_nodes_will_do(std::uint32_t teams, std::size_t nodes) {
  const double busiest = teams <= nodes ? 1 / static_cast<double>(std::size_t{nodes / teams})
                                        : static_cast<double>(divide_up(teams, nodes));
  return busiest * static_cast<double>(nodes) <= excess_borne * teams;
}

// With more parts than nodes, parts share nodes.
Team whole_nodes_of(std::uint32_t part, std::uint32_t parts, std::size_t nodes) {
  const std::size_t first = part * nodes / parts, end = (part + std::size_t{1}) * nodes / parts;
  return {static_cast<NodeId>(first), static_cast<NodeId>(std::max<std::size_t>(end - first, 1))};
}

std::uint32_t last_part_with(NodeId node, std::uint32_t parts, std::size_t nodes) {
  return static_cast<std::uint32_t>(((node + std::size_t{1}) * parts - 1) / nodes);
}

}  // namespace

Team Allotment::team() const {
  return {static_cast<NodeId>(begin / whole), static_cast<NodeId>(divide_up(end, whole) - begin / whole)};
}

std::uint32_t Allotment::part_of(NodeId node) const {
  return std::clamp((node + 1) * whole, begin, end) - std::clamp(node * whole, begin, end);
}

Team Allotment::core() const {
  const std::uint32_t first = (begin + whole / 2) / whole;
  return {static_cast<NodeId>(first), static_cast<NodeId>((end + whole / 2) / whole - first)};
}

NodeId Allotment::node_at(double share) const {
  return static_cast<NodeId>((begin + static_cast<std::uint32_t>(share * (end - begin))) / whole);
}

Allotment allotment_of(std::uint32_t member, std::uint32_t teams, std::size_t nodes) {
  if (whole_nodes_will_do(teams, nodes)) {
    const Team team = whole_nodes_of(member % teams, teams, nodes);
    return {team.first * whole, (team.first + team.size) * whole};
  }
  const auto border = [&](std::uint64_t at) {
    return static_cast<std::uint32_t>(at * nodes * whole / teams);
  };
  return {border(member % teams), border(member % teams + 1)};
}

std::uint32_t member_served_by(NodeId node, std::uint32_t teams, std::size_t nodes) {
  if (whole_nodes_will_do(teams, nodes)) return last_part_with(node, teams, nodes);
  return static_cast<std::uint32_t>((2 * std::size_t{node} + 1) * teams / (2 * nodes));
}

// Small crews are dealt in turn, so that a slow or lost machine costs each of them one node at most.
// Large ones send through gateways, and so must be whole groups as far as can be.
Team crew_of(NodeId node, Team team, std::uint32_t crews) {
  const NodeId place = team.includes(node) ? node - team.first : node % team.size;
  if (divide_up(team.size, crews) <= exchange::all_direct_nodes_max) {
    const std::uint32_t turn = place % crews;
    return {static_cast<NodeId>(team.first + turn), static_cast<NodeId>(divide_up(team.size - turn, crews)),
            static_cast<NodeId>(crews)};
  }
  const Team part = whole_nodes_of(last_part_with(place, crews, team.size), crews, team.size);
  return {static_cast<NodeId>(team.first + part.first), part.size};
}

}  // namespace tidewright::placement

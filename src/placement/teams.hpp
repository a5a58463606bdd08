// Each member of an ensemble has nodes of its own, so that members do not wait for each other.
// Where whole nodes would be far from even, neighbouring teams share one. journal/sharing-nodes.md says why.
// A large team works as several crews, each with its own copy of the field, so that a particle hops
// among few nodes. It stays in the crew that its home sends it to. journal/crews.md has the numbers.
#pragma once

#include <algorithm>

#include "membership/nodes.hpp"

namespace tidewright::placement {

// Living or not: a failure moves only the work of the node that failed.
using Team = membership::Nodes;

// The nodes lie in a row, and each member is allotted a stretch of it, in parts of a node.
struct Allotment {
  static constexpr std::uint32_t whole = 1024;

  std::uint32_t begin = 0, end = 0;

  Team team() const;
  bool is_whole() const { return begin % whole == 0 && end % whole == 0; }
  std::uint32_t part_of(NodeId node) const;
  // The nodes whose middle lies in it. No node is in two of these, unless members outnumber them by far.
  Team core() const;
  // Deals things out in proportion to the parts: `share` is from 0 up to, but not including, 1.
  NodeId node_at(double share) const;
  auto operator<=>(const Allotment&) const = default;
};

// With fewer teams than members, they take the members in turn.
Allotment allotment_of(std::uint32_t member, std::uint32_t teams, std::size_t nodes);
// A member whose team includes `node`.
std::uint32_t member_served_by(NodeId node, std::uint32_t teams, std::size_t nodes);

// The work of such a team's missing nodes goes to the whole cluster: their bricks, homes and reading.
inline bool is_depleted(Team team, std::size_t present) { return 4 * present <= 3 * std::size_t{team.size}; }

inline std::uint32_t crews_in(Team team, std::uint32_t crew_size) {
  return std::max<std::uint32_t>(team.size / std::max<std::uint32_t>(crew_size, 1), 1);
}

// The crew that `node` is in; or any, if it is not of the team.
Team crew_of(NodeId node, Team team, std::uint32_t crews);

}  // namespace tidewright::placement

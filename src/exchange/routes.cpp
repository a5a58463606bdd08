#include "exchange/routes.hpp"

#include <algorithm>
#include <cstdlib>
#include <string_view>

namespace tidewright::exchange {
namespace {

// Streams that go direct, beyond the neighbours; and the share of the traffic that makes one heavy.
constexpr std::size_t streams_max = 24;
constexpr std::uint64_t heavy_share = 16;

// For journal/two-tiers.md. A node's id is read as three digits, and each leg puts one of them right.
// "cube" makes them alike; "groups" keeps the groups, and crosses between them in two legs.
std::array<std::size_t, 2> radices_for(const membership::Groups& groups) {
  const char* const chosen = std::getenv("TW_THREE_LEGS");
  if (chosen == nullptr) return {};
  if (std::string_view(chosen) == "groups") return {groups.size(), membership::Groups(groups.count()).size()};
  std::size_t side = 1;
  while (side * side * side < groups.nodes()) ++side;
  return {side, side};
}

// `node`, with one digit taken from `other`. It may not exist.
std::size_t with_digit_of(std::size_t other, std::size_t node, int digit,
                          std::array<std::size_t, 2> radices) {
  const std::array<std::size_t, 4> units{1, radices[0], radices[0] * radices[1], std::size_t{1} << 32};
  const auto part = [&](std::size_t id) { return id % units[digit + 1] / units[digit] * units[digit]; };
  return node - part(node) + part(other);
}

}  // namespace

Routes::Routes(std::size_t nodes, NodeId self)
    : groups_(nodes), self_(self), ways_(nodes), radices_(radices_for(groups_)) {
  for (NodeId node = 0; node < nodes; ++node) {
    bool neighbour =
        groups_.group_of(node) == groups_.group_of(self) || groups_.rank_of(node) == groups_.rank_of(self);
    if (radices_[0] > 0) {
      neighbour = std::ranges::any_of(
          std::array{0, 1, 2}, [&](int digit) { return with_digit_of(node, self, digit, radices_) == node; });
    }
    neighbour |= nodes <= all_direct_nodes_max;
    if (!neighbour || node == self) continue;
    ways_[node].neighbour = ways_[node].direct = true;
    neighbours_.push_back(node);
  }
}

std::array<NodeId, 6> Routes::first_legs(NodeId to) const {
  const std::size_t group = groups_.group_of(self_), rank = groups_.rank_of(self_);
  const std::size_t far_group = groups_.group_of(to), far_rank = groups_.rank_of(to);
  if (radices_[0] > 0) {
    const auto towards = [&](std::size_t other, int digit) {
      const std::size_t node = with_digit_of(other, self_, digit, radices_);
      return node < groups_.nodes() ? static_cast<NodeId>(node) : self_;
    };
    return {
        is_direct(to) ? to : self_,     towards(to, 0), towards(to, 1), towards(to, 2), towards(self_ + 1, 0),
        towards(self_ + radices_[0], 1)};
  }
  // A short last group lacks some ranks, and then the letter crosses first.
  const NodeId gateway = far_rank < groups_.size_of(group) ? groups_.node(group, far_rank) : self_;
  return {is_direct(to) ? to : self_,
          gateway,
          groups_.node(far_group, rank),
          groups_.node(group, rank + 1),
          groups_.node((group + 1) % groups_.count(), rank),
          groups_.node(group, rank + 2)};
}

void Routes::review() {
  std::uint64_t total = 0;
  std::vector<std::pair<std::uint64_t, NodeId>> streams;
  for (NodeId node = 0; node < ways_.size(); ++node) {
    Way& way = ways_[node];
    total += way.streamed_bytes;
    // One that is direct is favoured, since a connection is dear to make.
    if (!way.neighbour && way.streamed_bytes > 0)
      streams.emplace_back(way.streamed_bytes * (way.direct ? 4 : 1), node);
  }
  if (total == 0) return;
  for (Way& way : ways_) {
    way.direct = way.neighbour;
    way.heavy = way.streamed_bytes * heavy_share >= total;
    way.streamed_bytes -= (way.streamed_bytes + 15) / 16;
  }
  std::ranges::sort(streams, std::greater());
  streams.resize(std::min(streams.size(), streams_max));
  for (const auto& [bytes, node] : streams) ways_[node].direct = bytes * 256 >= total;
}

}  // namespace tidewright::exchange

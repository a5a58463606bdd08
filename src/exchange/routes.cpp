#include "exchange/routes.hpp"

#include <algorithm>

namespace tidewright::exchange {
namespace {

// Streams that go direct, beyond the neighbours; and the share of the traffic that makes one heavy.
constexpr std::size_t streams_max = 24;
constexpr std::uint64_t heavy_share = 16;

}  // namespace

Routes::Routes(std::size_t nodes, NodeId self) : groups_(nodes), self_(self), ways_(nodes) {
  for (NodeId node = 0; node < nodes; ++node) {
    const bool neighbour = nodes <= all_direct_nodes_max ||
                           groups_.group_of(node) == groups_.group_of(self) ||
                           groups_.rank_of(node) == groups_.rank_of(self);
    if (!neighbour || node == self) continue;
    ways_[node].neighbour = ways_[node].direct = true;
    neighbours_.push_back(node);
  }
}

std::array<NodeId, 6> Routes::first_legs(NodeId to) const {
  const std::size_t group = groups_.group_of(self_), rank = groups_.rank_of(self_);
  const std::size_t far_group = groups_.group_of(to), far_rank = groups_.rank_of(to);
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

#include "exchange/routes.hpp"

#include <algorithm>

namespace tidewright::exchange {
namespace {

// Streams that go direct, beyond the neighbours; and the share of the traffic that makes one heavy.
constexpr std::size_t streams_max = 24;
constexpr std::uint64_t heavy_share = 16;

// Up to here, a third stop gains nothing.
constexpr std::size_t groups_in_one_row_max = 16;
// A team's groups are consecutive, and should not have to send through another team's.
constexpr std::size_t groups_apart_max = 2;

}  // namespace

Routes::Routes(std::size_t nodes, NodeId self)
    : groups_(nodes),
      row_size_(groups_.count() <= groups_in_one_row_max ? groups_.count()
                                                         : membership::Groups(groups_.count()).size()),
      self_(self),
      ways_(nodes) {
  for (NodeId node = 0; node < nodes; ++node) {
    const bool neighbour = nodes <= all_direct_nodes_max ||
                           groups_.group_of(node) == groups_.group_of(self) ||
                           (groups_.rank_of(node) == groups_.rank_of(self) && !are_far_apart(self, node));
    ways_[node].neighbour = ways_[node].direct = neighbour && node != self;
  }
}

bool Routes::are_far_apart(NodeId one, NodeId other) const {
  const std::size_t low = groups_.group_of(std::min(one, other)),
                    high = groups_.group_of(std::max(one, other));
  return high - low > groups_apart_max && low / row_size_ != high / row_size_ &&
         low % row_size_ != high % row_size_;
}

// The last row may be short, and so may the last group, but the other corner is then whole.
NodeId Routes::corner(std::size_t in_row_of, std::size_t in_column_of) const {
  const std::size_t group = in_row_of - in_row_of % row_size_ + in_column_of % row_size_,
                    rank = groups_.rank_of(self_);
  return group < groups_.count() && rank < groups_.size_of(group) ? groups_.node(group, rank) : self_;
}

std::array<NodeId, 7> Routes::next_stops(NodeId to) const {
  const std::size_t group = groups_.group_of(self_), rank = groups_.rank_of(self_);
  const std::size_t far_group = groups_.group_of(to), far_rank = groups_.rank_of(to);
  // A short last group lacks some ranks, and then the letter crosses first.
  const NodeId gateway = far_rank < groups_.size_of(group) ? groups_.node(group, far_rank) : self_;
  const bool by_a_corner = are_far_apart(self_, to);
  return {is_direct(to) ? to : self_,
          gateway,
          by_a_corner ? corner(group, far_group) : groups_.node(far_group, rank),
          by_a_corner ? corner(far_group, group) : self_,
          groups_.node(group, rank + 1),
          groups_.node((group + 1) % groups_.count(), rank),
          groups_.node(group, rank + 2)};
}

std::array<NodeId, 4> Routes::detours(NodeId to) const {
  const std::size_t group = groups_.group_of(self_), rank = groups_.rank_of(self_), half = groups_.size() / 2;
  return {is_direct(to) ? to : self_, groups_.node(groups_.group_of(to), groups_.rank_of(to) + half),
          groups_.node(group, rank + half),
          groups_.node((group + groups_.count() / 2) % groups_.count(), rank)};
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

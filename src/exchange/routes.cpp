#include "exchange/routes.hpp"

#include <algorithm>

#include "base/bytes.hpp"

namespace tidewright::exchange {
namespace {

// Streams of particles that go direct, beyond the neighbours; and the share of them that makes one heavy.
constexpr std::size_t streams_max = 24;
constexpr std::uint64_t direct_share = 256, heavy_share = 16;
constexpr std::uint64_t bulk_bytes = 96 * KiB;  // within the last second or two
constexpr std::uint64_t loyalty = 4;  // a connection is dear to make, so one that is open is favoured

}  // namespace

Routes::Routes(std::size_t nodes, NodeId self) : groups_(nodes), self_(self), ways_(nodes) {
  set_partners({});
}

void Routes::set_partners(std::span<const NodeId> partners) {
  for (NodeId node = 0; node < ways_.size(); ++node)
    ways_[node].neighbour = !uses_gateways() || groups_.group_of(node) == groups_.group_of(self_) ||
                            groups_.rank_of(node) == groups_.rank_of(self_);
  for (const NodeId node : partners)
    if (node < ways_.size()) ways_[node].neighbour = true;
  if (self_ < ways_.size()) ways_[self_].neighbour = false;
  for (Way& way : ways_) way.direct |= way.neighbour;
}

std::array<NodeId, 2> Routes::gateways(NodeId to) const {
  const std::size_t group = groups_.group_of(self_), far_rank = groups_.rank_of(to);
  // A short last group lacks some ranks, and then the message crosses first.
  return {far_rank < groups_.size_of(group) ? groups_.node(group, far_rank) : self_,
          groups_.node(groups_.group_of(to), groups_.rank_of(self_))};
}

void Routes::review(std::uint64_t tenths, bool only_bulk) {
  std::uint64_t total = 0;
  std::vector<std::pair<std::uint64_t, NodeId>> streams, bulk;
  for (NodeId node = 0; node < ways_.size(); ++node) {
    const Way& way = ways_[node];
    total += way.particle_bytes;
    const std::uint64_t favour = way.direct ? loyalty : 1;
    if (way.neighbour) continue;
    if (way.particle_bytes > 0) streams.emplace_back(way.particle_bytes * favour, node);
    if (way.bytes * favour >= bulk_bytes) bulk.emplace_back(way.bytes * favour, node);
  }
  for (Way& way : ways_) {
    way.direct = way.neighbour;
    way.heavy = way.particle_bytes * heavy_share >= total;
    way.particle_bytes -= (way.particle_bytes * tenths + 15) / 16;
    way.bytes -= (way.bytes * tenths + 15) / 16;
  }
  const auto keep_largest = [](auto& list, std::size_t count) {
    std::ranges::sort(list, std::greater());
    list.resize(std::min(list.size(), count));
  };
  keep_largest(streams, only_bulk ? 0 : streams_max);
  keep_largest(bulk, all_direct_nodes_max);
  for (const auto& [bytes, node] : streams) ways_[node].direct = bytes * direct_share >= total;
  for (const auto& [bytes, node] : bulk) ways_[node].direct = true;
}

}  // namespace tidewright::exchange

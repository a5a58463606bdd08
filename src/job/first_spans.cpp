#include "job/first_spans.hpp"

#include <algorithm>

#include "base/arithmetic.hpp"

namespace tidewright::job {
namespace {

// In a wider span, tiles are mostly halo, and results travel in small bundles.
constexpr std::size_t group_nodes_max = 32;
constexpr std::size_t group_members_max = 8;  // a frame has marks for the oldest windows of so many
constexpr std::size_t member_nodes_min = 2;

}  // namespace

FirstSpans::FirstSpans(std::uint32_t places, std::size_t nodes)
    : places_(places),
      nodes_(nodes),
      count_(nodes < member_nodes_min * places
                 ? places
                 : std::min<std::uint64_t>(places,
                                           std::max(divide_up(nodes, group_nodes_max),
                                                    divide_up(std::size_t{places}, group_members_max)))) {}

FirstSpans::Group FirstSpans::group_of(std::uint32_t member) const {
  const std::uint64_t group = member % places_ * count_ / places_;
  return {divide_up(group * places_, count_), divide_up((group + 1) * places_, count_)};
}

NodeSpan FirstSpans::span_of(std::uint32_t first, std::uint32_t members) const {
  const auto nodes = static_cast<double>(nodes_);
  if (first % places_ + members > places_) return {0, nodes};
  return {static_cast<double>(group_of(first).first) * nodes / places_,
          static_cast<double>(group_of(first + members - 1).end) * nodes / places_};
}

// The members of a span fill each other's gaps, so each can do with half as many tiles.
std::uint64_t FirstSpans::tiled_nodes() const {
  return divide_up(nodes_, std::min<std::uint64_t>(2 * count_, places_));
}

double FirstSpans::home_of(std::uint32_t member, std::uint32_t shard, std::uint32_t shards) const {
  const auto [first, end] = group_of(member);
  const std::uint64_t turn = shard * (end - first) + member % places_ - first;
  return (static_cast<double>(first * shards + turn) + 0.5) / places_ / shards;
}

}  // namespace tidewright::job

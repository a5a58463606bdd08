#include "placement/owners.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidewright::placement {
namespace {

constexpr int draws_max = 24;
// Multiples of these, in turns of the span, stay far apart.
constexpr double layer_turn = 0.381966, column_turn = 0.754878, member_turn = 0.414214;

std::uint64_t mix(std::uint64_t seed, std::uint64_t value) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

// Lamping and Veach's jump consistent hash: one more bucket takes keys from the others, and moves no more.
std::int64_t jump_hash(std::uint64_t key, std::int64_t buckets) {
  std::int64_t bucket = 0;
  for (double next = 0; next < static_cast<double>(buckets);) {
    bucket = static_cast<std::int64_t>(next);
    key = key * 2862933555777941757ULL + 1;
    next = static_cast<double>(bucket + 1) * (0x1p31 / static_cast<double>((key >> 33) + 1));
  }
  return bucket;
}

// A node at either end counts by its part in the span.
NodeId draw_within(std::uint64_t hash, job::NodeSpan span, const Seats& seats, const NodeFilter& can_serve) {
  const double first = std::floor(span.from);
  const auto count = static_cast<std::int64_t>(std::ceil(span.to) - first);
  for (int turn = 0; turn < draws_max; ++turn) {
    hash = mix(hash, turn);
    const double node = first + static_cast<double>(jump_hash(hash, count));
    const double part =
        (std::min(span.to, node + 1) - std::max(span.from, node)) / std::min(span.size(), 1.0);
    const NodeId id = seats.node(static_cast<std::size_t>(node));
    if (can_serve(id) && static_cast<double>(mix(hash, 0) >> 11) * 0x1p-53 < part) return id;
  }
  return no_node;
}

bool lies_within(job::NodeSpan span, std::size_t nodes) {
  return span.from >= 0 && span.from < span.to && span.to <= static_cast<double>(nodes);
}

}  // namespace

NodeId node_in_turn(std::uint64_t turn, std::uint64_t hash, const job::Ownership& owners,
                    const NodeFilter& can_serve) {
  const auto& [seats, span, dealt] = owners;
  const std::int64_t all = std::ssize(seats.holders);
  if (all == 0) return no_node;
  if (all > seats.dealt)
    if (const std::int64_t seat = jump_hash(hash, all); seat >= seats.dealt && can_serve(seats.node(seat)))
      return seats.node(seat);
  if (lies_within(span, all)) {
    NodeId node = seats.node(
        static_cast<std::size_t>(span.from + std::fmod(static_cast<double>(turn) + 0.5, span.size())));
    if (can_serve(node) || (node = draw_within(hash, span, seats, can_serve)) != no_node) return node;
  }
  return draw_within(mix(hash, 1), {0, static_cast<double>(all)}, seats, can_serve);
}

NodeId owner_of(const job::BrickGrid& grid, std::uint32_t member, field::Index cell,
                const job::Ownership& owners, const NodeFilter& can_serve) {
  const auto& [seats, span, dealt] = owners;
  const job::TileKey key = tile_of(grid, cell);
  const auto run = std::ranges::lower_bound(dealt, key, {}, &job::Ownership::Run::last);
  if (run != dealt.end() && run->first <= key && can_serve(run->owner)) return run->owner;

  const field::Index tile{cell[0] / grid.tile[0], cell[1] / grid.tile[1], cell[2] / grid.tile[2]};
  const double turns = tile[2] * layer_turn + tile[0] * column_turn + member * member_turn;
  const double start = lies_within(span, seats.dealt) ? std::round(span.size() * std::fmod(turns, 1)) : 0;
  return node_in_turn(static_cast<std::uint64_t>(start) + tile[1],
                      XXH3_64bits_withSeed(tile.data(), sizeof tile, member), owners, can_serve);
}

std::map<NodeId, double> parts_in_span(const job::Ownership& owners) {
  const auto& [seats, span, dealt] = owners;
  std::map<NodeId, double> parts;
  for (std::size_t seat = 0; seat < seats.holders.size(); ++seat) {
    const auto at = static_cast<double>(seat);
    const double part =
        seat < seats.dealt ? std::min(span.to, at + 1) - std::max(span.from, at) : span.size() / seats.dealt;
    if (part > 0) parts[seats.holders[seat]] = part;
  }
  return parts;
}

// Tiles of a field that is too large for this share keys, and so are dealt together.
job::TileKey tile_of(const job::BrickGrid& grid, field::Index cell) {
  const auto place = [&](int axis) { return static_cast<job::TileKey>(cell[axis] / grid.tile[axis]); };
  return (place(0) << 21) + (place(2) << 13) + place(1);
}

void reassign(job::Ownership& owners, std::map<job::TileKey, NodeId> tiles) {
  for (const auto [first, last, owner] : std::exchange(owners.dealt, {}))
    for (std::uint64_t key = first; key <= last; ++key) tiles.try_emplace(key, owner);
  for (const auto& [key, owner] : tiles) {
    if (owners.dealt.empty() || owners.dealt.back().last + 1 != key || owners.dealt.back().owner != owner)
      owners.dealt.push_back({key, key, owner});
    owners.dealt.back().last = key;
  }
}

field::Index middle_of(const job::Plan& plan, field::BrickIndex brick) {
  field::Index cell{};
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t side = plan.bricks.cells[axis];
    cell[axis] = static_cast<std::int32_t>(plan.grid.place_of(brick, axis)) * side + (side - 1) / 2;
  }
  return cell;
}

}  // namespace tidewright::placement

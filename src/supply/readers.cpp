#include "supply/readers.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "field/rings/ring_parts.hpp"

namespace tidewright::supply {
namespace {

// Neighbouring slabs go to one reader, who can read them at once, up to this much of each variable.
constexpr std::size_t run_bytes_max = 512 * KiB;
constexpr std::size_t runs_per_snapshot_min = 16;
// On one level. Strips send all wind between nodes, so larger tiles than this are read by their owners.
constexpr std::size_t small_tile_level_bytes = 128 * KiB, strip_level_bytes = 512 * KiB;
// Each node has two to eight tiles, and should have a strip too.
constexpr std::size_t tiles_per_strip_max = 4;
// Where each snapshot and member begins. Multiples of these, in turns of the span, stay far apart.
constexpr double snapshot_turn = 0.618034, member_turn = 0.414214;

std::uint64_t mix(std::uint64_t seed, std::uint64_t value) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

}  // namespace

Readers::Readers(const job::Job& job, const job::Sector& sector)
    : job_(job), sector_(sector), field_(job.field), grid_(job.plan.grid) {
  for (const field::Variable& variable : field_.variables)
    name_hashes_.push_back(XXH3_64bits(variable.name.data(), variable.name.size()));
}

// It goes by time and name, since jobs that take different files or scalars number them differently.
std::uint64_t Readers::turn_of(const field::Slabs& slabs, double nodes) const {
  const field::SlabKey leader = slabs.leader();
  const field::Layout& layout = slabs.layout();
  const field::Index place = slabs.place_of(leader.slab);
  std::uint64_t piece = 0, pieces = 1;
  for (int axis = 0; axis < 3; ++axis) {
    piece += pieces * (place[axis] / layout.piece_slabs[axis]);
    pieces *= (slabs.counts()[axis] - 1) / layout.piece_slabs[axis] + 1;
  }
  const std::size_t slab_bytes = slabs.usual_bytes();
  const std::size_t run =
      std::max<std::size_t>(std::min(run_bytes_max / slab_bytes, pieces / runs_per_snapshot_min), 1);
  // Where slabs are many and small, the variables stay together, so that a brick has fewer readers.
  const std::uint64_t before = run > 1 ? 0
                               : leader.variable < field_.wind_components
                                   ? leader.variable * pieces
                                   : name_hashes_[leader.variable] >> 48;
  const std::vector<double>& times = field_.times;
  const double interval = times.size() > 1 ? (times[1] - times[0]) * layout.slab_snapshots : 1;
  const double turns =
      std::floor(times[leader.snapshot] / interval) * snapshot_turn + leader.member * member_turn;
  return before + piece / run + static_cast<std::uint64_t>(nodes * (turns - std::floor(turns)));
}

// The middle of the piece, if that is not much larger than a tile.
std::optional<field::Index> Readers::cell_in_tile(const field::Slabs& slabs) const {
  const field::Layout& layout = slabs.layout();
  if (!grid_.has_owners() || layout.slab_members > 1) return std::nullopt;
  const field::Box first = slabs.box(slabs.leader().slab);
  const field::PieceSizes sizes =
      field_.rings ? sizes_on_grid(field_, layout) : field::PieceSizes{first.size, layout.piece_slabs};
  field::Index cell{};
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t cells = std::max(field_.axes[axis].cells(), 1);
    const auto side = static_cast<std::int32_t>(
        std::min<std::int64_t>(std::int64_t{sizes.slab[axis]} * sizes.piece_slabs[axis], cells));
    // If it spans the axis, the owners of the middle would do all the reading.
    if (side > (side < cells ? 2 : 1) * std::int64_t{grid_.tile[axis]}) return std::nullopt;
    const std::int32_t begin =
        field_.axes[axis].reversed ? first.first[axis] + first.size[axis] - side : first.first[axis];
    cell[axis] = std::clamp(begin + (side - 1) / 2, 0, cells - 1);
  }
  if (field_.rings) std::ranges::copy(middle_of_ring_piece(field_, slabs), cell.begin());
  return cell;
}

// Its strip's number, if it has one.
std::optional<std::uint64_t> Readers::strip_of(const field::Slabs& slabs) const {
  const field::Layout& layout = slabs.layout();
  const std::size_t row_bytes = layout.slab[0] * sizeof(float);
  if (!layout.seams || !grid_.has_owners() || grid_.tile[1] * row_bytes >= small_tile_level_bytes ||
      !platform::is_in_bucket(slabs.file().path))
    return std::nullopt;
  const field::Index& counts = slabs.counts();
  const std::uint64_t across = std::min<std::uint64_t>(
      divide_up((field_.axes[1].cells() + 1) * row_bytes, strip_level_bytes), counts[1]);
  std::uint64_t tiles = 1;
  for (int axis = 0; axis < 3; ++axis)
    tiles *= divide_up(std::max(field_.axes[axis].cells(), 1), grid_.tile[axis]);
  const std::uint64_t strips = across * counts[2];
  if (strips * field_.wind_components * tiles_per_strip_max < tiles) return std::nullopt;
  const field::SlabKey key = slabs.leader();
  const field::Index place = slabs.place_of(key.slab);
  const std::uint64_t before =
      key.variable < field_.wind_components ? key.variable * strips : name_hashes_[key.variable] >> 48;
  return before + place[2] * across + place[1] * across / counts[1];
}

bool Readers::share_reader(field::SlabKey a, field::SlabKey b) const {
  if (const auto strip = strip_of(field::Slabs(field_, a))) return strip == strip_of(field::Slabs(field_, b));
  const auto one = cell_in_tile(field::Slabs(field_, a)), other = cell_in_tile(field::Slabs(field_, b));
  return one && other && std::ranges::all_of(std::array{0, 1, 2}, [&](int axis) {
           return (*one)[axis] / grid_.tile[axis] == (*other)[axis] / grid_.tile[axis];
         });
}

std::array<std::uint32_t, 2> Readers::strip_around(field::SlabKey slab) const {
  const field::Slabs slabs(field_, slab);
  const std::optional<std::uint64_t> strip = strip_of(slabs);
  if (!strip) return {slab.slab, slab.slab};
  const auto is_within = [&](std::uint32_t other) {
    return strip_of(field::Slabs(field_, {slab.member, slab.snapshot, slab.variable, other})) == strip;
  };
  std::uint32_t first = slab.slab, end = slab.slab + 1;
  while (first > 0 && is_within(first - 1)) --first;
  while (end < slabs.count() && is_within(end)) ++end;
  return {first, end};
}

// Members that are stored together may be of several pools, so those are read by any nodes.
const job::Ownership& Readers::first_owners(std::uint32_t member, std::uint32_t together,
                                            const membership::View& view) const {
  if (const std::pair basis{view.version, sector_}; std::exchange(basis_, basis) != basis) {
    pools_ = placement::Pools(job_, view, {}, sector_);
    first_owners_.clear();
  }
  const auto [owners, is_new] = first_owners_.try_emplace({member % job_.teams(), together});
  if (!is_new) return owners->second;
  const placement::Pool& pool = together == 1 ? pools_[pools_.of_member(member)] : pools_.all();
  return owners->second = {pool.seats, pool.first_spans().span_of(pool.rank_of(member), together)};
}

NodeId Readers::drawn_for(std::uint32_t member, std::uint64_t hash, const membership::View& view,
                          const placement::NodeFilter& can_serve) const {
  return placement::node_in_turn(hash >> 32, hash, first_owners(member, 1, view), can_serve);
}

NodeId Readers::of(field::SlabKey slab, const membership::View& view, const Spans& spans,
                   NodeId avoided) const {
  return of(slab, view, spans, [&](NodeId node) { return node != avoided && view.present(node); });
}

NodeId Readers::of(field::SlabKey slab, const membership::View& view, const Spans& spans,
                   const placement::NodeFilter& can_read) const {
  const field::Slabs slabs(field_, slab);
  const std::uint32_t together = slabs.layout().slab_members, first = slabs.leader().member;
  return among(slabs,
               together == 1 ? owners_of(first, view, spans)
                             : first_owners(first, std::min(together, field_.members - first), view),
               can_read);
}

const job::Ownership& Readers::owners_of(std::uint32_t member, const membership::View& view,
                                         const Spans& spans) const {
  const auto moved = spans.find(member);
  return moved == spans.end() ? first_owners(member, 1, view) : moved->second;
}

NodeId Readers::among(const field::Slabs& slabs, const job::Ownership& owners,
                      const placement::NodeFilter& can_read) const {
  if (const std::optional<std::uint64_t> strip = strip_of(slabs)) {
    const std::uint32_t member = slabs.leader().member;
    const auto start = static_cast<std::uint64_t>(owners.span.size() * std::fmod(member * member_turn, 1));
    return placement::node_in_turn(start + *strip, mix(*strip, member), owners, can_read);
  }
  if (const std::optional<field::Index> cell = cell_in_tile(slabs))
    return placement::owner_of(grid_, slabs.leader().member, *cell, owners, can_read);
  const std::uint64_t turn = turn_of(slabs, owners.span.size());
  const double time = field_.times[slabs.leader().snapshot];
  return placement::node_in_turn(turn, mix(turn, std::bit_cast<std::uint64_t>(time)), owners, can_read);
}

}  // namespace tidewright::supply

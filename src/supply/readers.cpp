#include "supply/readers.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "placement/owners.hpp"

namespace tidewright::supply {
namespace {

// Neighbouring slabs go to one reader, who can read them at once, up to this much of each variable.
constexpr std::size_t run_bytes_max = 512 * KiB;
constexpr std::size_t runs_per_snapshot_min = 16;

std::uint64_t mix(std::uint64_t seed, std::uint64_t value) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

}  // namespace

Readers::Readers(const job::Job& job) : field_(job.field), grid_(job.plan.grid) {
  for (const field::Variable& variable : field_.variables)
    name_hashes_.push_back(XXH3_64bits(variable.name.data(), variable.name.size()));
}

std::uint64_t Readers::hash_of(const field::Slabs& slabs) const {
  const field::SlabKey leader = slabs.leader();
  const std::size_t slab_bytes = slabs.box(0).points() * sizeof(float);
  const std::size_t run =
      std::max<std::size_t>(std::min(run_bytes_max / slab_bytes, slabs.count() / runs_per_snapshot_min), 1);

  // By time and name, since jobs that take different files or variables number them differently.
  std::uint64_t hash = mix(leader.member, std::bit_cast<std::uint64_t>(field_.times[leader.snapshot]));
  hash = mix(hash, leader.slab / run);
  // Where slabs are many and small, the variables stay together, so that a brick has fewer readers.
  return run == 1 ? mix(hash, name_hashes_[leader.variable]) : hash;
}

// The middle of the piece, if that is not much larger than a tile.
std::optional<field::Index> Readers::cell_in_tile(const field::Slabs& slabs) const {
  const field::Layout& layout = slabs.layout();
  if (!grid_.has_owners() || layout.slab_members > 1) return std::nullopt;
  const field::Box first = slabs.box(slabs.leader().slab);
  field::Index cell{};
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t cells = std::max(field_.axes[axis].cells(), 1);
    const auto side = static_cast<std::int32_t>(
        std::min<std::int64_t>(std::int64_t{first.size[axis]} * layout.piece_slabs[axis], cells));
    if (side > 2 * std::int64_t{grid_.tile[axis]}) return std::nullopt;
    const std::int32_t begin =
        field_.axes[axis].reversed ? first.first[axis] + first.size[axis] - side : first.first[axis];
    cell[axis] = std::clamp(begin + (side - 1) / 2, 0, cells - 1);
  }
  return cell;
}

NodeId Readers::of(field::SlabKey slab, const membership::View& view, const Spans& spans,
                   NodeId avoided) const {
  const field::Slabs slabs(field_, slab);
  const std::size_t nodes = view.members.size();
  const std::uint32_t together = slabs.layout().slab_members, first = slabs.leader().member;
  const auto moved = together == 1 ? spans.find(first) : spans.end();
  const job::NodeSpan span =
      moved != spans.end()
          ? moved->second
          : placement::equal_span(first, std::min(first + together, field_.members), field_.members, nodes);
  const auto can_read = [&](NodeId node) { return node != avoided && view.present(node); };
  if (const std::optional<field::Index> cell = cell_in_tile(slabs))
    return placement::owner_of(grid_, *cell, span, nodes, can_read);
  return placement::draw_node(hash_of(slabs), span, nodes, can_read);
}

}  // namespace tidewright::supply

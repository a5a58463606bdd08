#include "supply/readers.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

namespace tidewright::supply {
namespace {

// Neighbouring slabs go to one reader, who can read them at once, up to this much of each variable.
constexpr std::size_t run_bytes_max = 512 * KiB;
constexpr std::size_t runs_per_snapshot_min = 16;
constexpr int draws_max = 24;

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

// Draws nodes from [from, to) until one will do. A node at either end counts by its part in the stretch.
NodeId draw(std::uint64_t hash, double from, double to, const membership::View& view, NodeId avoided) {
  const double first = std::floor(from);
  const auto count = static_cast<std::int64_t>(std::ceil(to) - first);
  for (int turn = 0; turn < draws_max; ++turn) {
    hash = mix(hash, turn);
    const double node = first + static_cast<double>(jump_hash(hash, count));
    const double part = (std::min(to, node + 1) - std::max(from, node)) / std::min(to - from, 1.0);
    const auto id = static_cast<NodeId>(node);
    if (id != avoided && view.present(id) && static_cast<double>(mix(hash, 0) >> 11) * 0x1p-53 < part)
      return id;
  }
  return no_node;
}

}  // namespace

Readers::Readers(const field::Description& field) : field_(field) {
  for (const field::Variable& variable : field.variables)
    name_hashes_.push_back(XXH3_64bits(variable.name.data(), variable.name.size()));
}

std::uint64_t Readers::hash_of(field::SlabKey slab) const {
  const field::Slabs slabs(field_, slab);
  const field::SlabKey leader = slabs.leader();
  const std::size_t slab_bytes = slabs.box(0).points() * sizeof(float);
  const std::size_t run =
      std::max<std::size_t>(std::min(run_bytes_max / slab_bytes, slabs.count() / runs_per_snapshot_min), 1);

  // By time and name, since jobs that take different files or variables number them differently.
  std::uint64_t hash = mix(leader.member, std::bit_cast<std::uint64_t>(field_.times[leader.snapshot]));
  hash = mix(hash, leader.slab / run);
  // Where slabs are many and small, the variables stay together, so that a brick has fewer readers.
  return run == 1 ? mix(hash, name_hashes_[slab.variable]) : hash;
}

NodeId Readers::owner_of(field::SlabKey slab, const field::Bricks& bricks, const Owners& owners) const {
  const field::Slabs slabs(field_, slab);
  const field::Layout& layout = slabs.layout();
  if (layout.slab_members > 1) return no_node;
  if (layout.piece_slabs == field::Index{1, 1, 1} && slabs.count() >= runs_per_snapshot_min) {
    const field::Box box = slabs.box(slab.slab);
    const auto owner_at = [&](field::Index point) {
      for (int axis = 0; axis < 3; ++axis)
        point[axis] =
            std::clamp(box.first[axis] + point[axis], 0, std::max(field_.axes[axis].cells() - 1, 0));
      return owners.of_brick(slab.member, bricks.owning(point));
    };
    // Rows are long and often cross blocks, so the owners of their two ends share the reading. A slab that
    // crosses blocks another way too, as a whole level does, is nobody's: one node would read them all.
    const std::int32_t x = mix(slab.snapshot, slab.slab) % 2 == 1 ? box.size[0] - 1 : 0;
    const NodeId owner = owner_at({x, 0, 0});
    if (owner != no_node && owner == owner_at({x, box.size[1] - 1, box.size[2] - 1})) return owner;
  }
  // Rendezvous hashing, so that a new cut moves few slabs. A lone member has all the nodes anyway.
  const std::span<const NodeId> nodes = owners.of_member(slab.member);
  if (nodes.empty() || field_.members == 1) return no_node;
  return std::ranges::max(nodes, {}, std::bind_front(mix, hash_of(slab)));
}

NodeId Readers::of(field::SlabKey slab, const membership::View& view, NodeId avoided) const {
  if (view.members.empty()) return no_node;
  const field::Slabs slabs(field_, slab);
  const field::SlabKey leader = slabs.leader();
  const std::uint64_t hash = hash_of(slab);
  const auto nodes = static_cast<double>(view.members.size());
  const std::uint32_t end = std::min(leader.member + slabs.layout().slab_members, field_.members);
  const NodeId near =
      draw(hash, leader.member * nodes / field_.members, end * nodes / field_.members, view, avoided);
  return near != no_node ? near : draw(mix(hash, 1), 0, nodes, view, avoided);
}

}  // namespace tidewright::supply

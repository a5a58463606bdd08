// Which nodes should hold a chunk, and how many copies its holders count for. Pure functions of the view.
//
// The nodes that take copies stand in a ring, zone by zone. A node's partners are those a half, a quarter and
// three quarters of the way round. That is far enough to be on another machine and in another zone, spreads
// copies evenly, and keeps them within sets of four, so that few pairs of losses take both copies of
// anything. The rest of the ring follows. Large chunks take the partners in turn, since one connection may
// carry far less than a machine can.
#pragma once

#include <functional>
#include <span>

#include "membership/view.hpp"

namespace tidewright::store {

constexpr std::uint32_t copies_max = 3;

// Over how many hosts and zones copies can lie, up to copies_max.
struct Spread {
  std::uint32_t hosts = 1, zones = 1;

  // Of the nodes that are alive and not draining. A host or zone whose disks are all useless is not waited
  // for as the third, but it is as the second: results are never left on one while another is alive.
  static Spread of(const membership::View& view);
  bool operator==(const Spread&) const = default;
  void serialize(auto& archive) { archive(hosts, zones); }
};

// Up to copies_max. So many copies need as many disks; and as many hosts and zones, or all that there are.
std::uint32_t count_copies(const membership::View& view, std::span<const NodeId> holders, Spread spread);
inline bool stored_twice(const membership::View& view, std::span<const NodeId> holders, Spread spread) {
  return count_copies(view, holders, spread) >= 2;
}
// Whether the node has a disk, host or zone that the holders lack to count for `wanted`.
bool adds_to(const membership::View& view, std::span<const NodeId> holders, NodeId node, Spread spread,
             std::uint32_t wanted);

// A home's shards are evenly spaced, so their numbers are scattered.
constexpr std::uint32_t turn_of(std::uint32_t shard) { return shard * 0x9e3779b9U >> 16; }

// The nodes that are alive and not draining. It serves any view that has the same ones.
class Ring {
 public:
  Ring() = default;
  explicit Ring(const membership::View& view);

  std::size_t size() const { return nodes_.size(); }
  Spread spread() const { return spread_; }
  Spread living_spread() const { return living_spread_; }  // as if no disk were useless
  // Numbers go round it evenly, however many ids belong to nodes that have gone. Both give no_node if it is
  // empty.
  NodeId node_at(std::uint64_t number) const {
    return nodes_.empty() ? no_node : nodes_[number % nodes_.size()];
  }
  NodeId after(const membership::View& view, NodeId node, std::size_t places) const;

  // The best of them for one more copy, or no_node. `anchor` is the shard's home, or any one of its holders,
  // and `turn` chooses its first partner. The node has a disk that none of `holders` has, and another zone
  // and host if possible; for a second copy, those are a must. Present nodes come before slow ones.
  NodeId next_holder(
      const membership::View& view, NodeId anchor, std::span<const NodeId> holders,
      const std::function<bool(NodeId)>& usable = [](NodeId) { return true; }, std::uint32_t turn = 0) const {
    return next_holder(view, anchor, holders, usable, turn, spread_);
  }
  // The same, as if there were only so many hosts and zones.
  NodeId next_holder(const membership::View& view, NodeId anchor, std::span<const NodeId> holders,
                     const std::function<bool(NodeId)>& usable, std::uint32_t turn, Spread spread) const;

 private:
  std::vector<NodeId> nodes_;
  Spread spread_, living_spread_;
};

}  // namespace tidewright::store

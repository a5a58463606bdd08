// The coordinator's picture of the cluster, as jobs need it. All times are by its Watch.
#pragma once

#include "control/coordinator/steadiness.hpp"
#include "control/etcd_room.hpp"
#include "control/pace.hpp"
#include "control/status.hpp"

namespace tidewright::control {

// A silent node may only be paused, so what it held is not made again at once.
constexpr Duration repair_grace = 3s;

struct NodeFacts {
  // The node had obeyed the pulse sent at this time, and what we know of it is no older.
  Duration as_of{};
  NodeStatus status;
  bool cannot_store = false;          // some chunk of its own
  std::uint64_t deletions_noted = 0;  // as in its report
  Duration joined_at{};               // its process did; 0 if before this coordinator's time
  EtcdRoom etcd_room;
  bool has_told_notes = false;   // its list of disks, its deeds and its deletions
  bool has_synced_list = false;  // of disks, in any version
  Steadiness steadiness;
  Duration late_for{};       // if it is slow: from the first time that it was late to the last
  bool cannot_step = false;  // one job, in the census that Unfit makes for it
};

struct Census {
  const membership::View& view;
  const std::vector<NodeFacts>& nodes;  // by NodeId
  const store::Ring& ring;
  Duration now{};
  Pace pace;
  const std::vector<NodeId>* sector = nullptr;  // in order: the only nodes that may get one job's work

  bool is_in_sector(NodeId node) const {
    return sector == nullptr || std::ranges::binary_search(*sector, node);
  }
  store::Spread spread() const { return ring.spread(); }
  bool is_restless(NodeId node) const { return nodes[node].steadiness.is_restless(now); }
  // For what no home is tending. Neither a node that keeps coming and going nor a new coordinator begins it
  // anew.
  Duration grace() const {
    for (NodeId node = 0; node < nodes.size(); ++node) {
      const Steadiness& record = nodes[node].steadiness;
      if (record.is_restless(now) || (record.was_absent_before(now) && !view.alive(node))) return 0s;
    }
    return repair_grace;
  }
};

}  // namespace tidewright::control

// The coordinator's picture of the cluster, as jobs need it. All times are by its Watch.
#pragma once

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
  bool cannot_step = false;  // one job, in the census that Unfit makes for it
};

struct Census {
  const membership::View& view;
  const std::vector<NodeFacts>& nodes;  // by NodeId
  const store::Ring& ring;
  Duration now{};
  Pace pace;

  store::Spread spread() const { return ring.spread(); }
};

}  // namespace tidewright::control

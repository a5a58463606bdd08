// Which nodes have their folders on one file system.
#pragma once

#include <tuple>

#include "control/coordinator/census.hpp"

namespace tidewright::control {

using VolumeKey = std::tuple<std::string_view, std::uint64_t, NodeId>;

inline VolumeKey volume_of(NodeId node, const Census& census) {
  const std::uint64_t id = census.nodes[node].status.disk.volume.id;
  return {census.view.members[node].host, id, id == 0 ? node : no_node};
}

}  // namespace tidewright::control

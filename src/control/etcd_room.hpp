// What a node knows of the disk of a member of etcd. Jobs are refused before they fill it: docs/cluster.md.
#pragma once

#include <cstdint>
#include <functional>

namespace tidewright::control {

struct EtcdRoom {
  std::uint64_t bytes = 0;  // that the member may take
  std::uint32_t disks = 0;  // of all members; 0 if the node knows of none

  void serialize(auto& archive) { archive(bytes, disks); }
};
using EtcdGauge = std::function<EtcdRoom()>;

}  // namespace tidewright::control

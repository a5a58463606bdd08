// What a node knows of the disk of a member of etcd. Jobs are refused before they fill it: docs/cluster.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "base/bytes.hpp"

namespace tidewright::control {

struct EtcdRoom {
  std::uint64_t bytes = 0;  // of entries that the member can take
  std::uint32_t disks = 0;  // of all members; 0 if the node knows of none

  void serialize(auto& archive) { archive(bytes, disks); }
};
using EtcdGauge = std::function<EtcdRoom()>;

constexpr std::uint64_t log_file_bytes = 64'000'000;  // etcd's log grows by this much at once

// Each byte of an entry goes into the database and the log, which takes no room until its unused part ends.
constexpr std::uint64_t room_for_entries(std::uint64_t free_bytes, std::uint64_t unused_log_bytes) {
  if (free_bytes <= unused_log_bytes) return free_bytes;
  const std::uint64_t filled = (free_bytes - unused_log_bytes) / (2 * log_file_bytes) * log_file_bytes;
  const std::uint64_t beside_one_more = free_bytes - std::min(free_bytes, filled + log_file_bytes);
  return std::max(unused_log_bytes + filled, beside_one_more);
}

}  // namespace tidewright::control

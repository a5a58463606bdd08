// On several machines, the nodes that the cluster file names also run etcd. Each keeps its own member
// going from a thread of its own, and tells the others how far that member's log goes.
#pragma once

#include <spdlog/logger.h>

#include <filesystem>
#include <memory>

#include "base/bytes.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// The members for a cluster whose etcd is run by the nodes at these addresses.
Result<std::vector<platform::ClusterFile::EtcdMember>> etcd_beside(const std::vector<std::string>& nodes);

class EtcdSupervisor {
 public:
  // A member that rejoins keeps its old data meanwhile, and etcd begins with two logs of 64 MB.
  static constexpr std::uint64_t rejoining_bytes = 160 * MiB;

  // `trust_disk` is a person's word that the data in `folder` is what the member last wrote. It then
  // starts at once, without waiting to hear from every other member.
  static Result<std::unique_ptr<EtcdSupervisor>> start(const platform::ClusterFile& cluster,
                                                       std::size_t member,
                                                       const std::filesystem::path& folder, bool trust_disk,
                                                       spdlog::logger& log);
  virtual ~EtcdSupervisor() = default;  // ends the member

  // Why the member has no vote, or nothing if it has one. Any thread may ask.
  virtual std::string fault() const = 0;
};

}  // namespace tidewright::deploy

// All that a node or a client needs to join a cluster: where etcd is, and the credentials.
// Whoever can read it can run code on every node (docs/security.md).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/stored.hpp"
#include "platform/real/credentials.hpp"

namespace tidewright::platform {

struct ClusterFile {
  struct EtcdMember {
    std::string client;  // "host:port"
    std::string peer;    // "host:port"
    std::string node;    // the address of the node that runs it; empty if `up` does
    std::string warden;  // where that node tells the other members' nodes how its member is
  };
  std::vector<EtcdMember> etcd;
  // A few nodes, "host:port", through which clients get answers while etcd has no quorum.
  std::vector<std::string> contacts;
  Credentials credentials;
  std::int64_t format = stored::format;  // of what its etcd holds
  // Since a `move`: how many there have been, the id that the first keys gave, and how many nodes were to
  // start.
  std::int64_t generation = 0;
  std::uint64_t first_id = 0;
  std::uint32_t nodes = 0;
  // Of the latest `move --backup`, or 0. It tells the folders of an opened back-up from the original's.
  std::uint64_t opening = 0;

  // Tells this cluster's data from another's.
  std::uint64_t id() const { return generation > 0 ? first_id : credentials.cluster_id(); }

  // Any fault is bad input, but for an error of the system that may pass.
  static Result<ClusterFile> load(const std::filesystem::path& path);
  // Draws new credentials, and writes the file durably, for its owner's eyes only.
  static Result<ClusterFile> create(const std::filesystem::path& path, std::vector<EtcdMember> etcd,
                                    std::vector<std::string> contacts);
  // The next generation: the same cluster, with new credentials, and an etcd that these nodes run.
  Result<ClusterFile> moved(std::vector<EtcdMember> members, std::uint32_t node_count) const;
  Result<> write(const std::filesystem::path& path) const;
  // Writes a file with which a client can only read. It names no member of etcd.
  Result<> write_for_readers(const std::filesystem::path& path) const;
};

}  // namespace tidewright::platform

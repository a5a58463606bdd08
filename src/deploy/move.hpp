// Gives a stopped cluster to other machines. docs/moving.md says how it is used, and why it is safe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// What becomes of a job that a back-up both holds and notes as deleted. Its bytes are the same whether the
// deletion came during the copying, or earlier and while a node was away. With neither set it is refused.
struct Verdict {
  bool keep = false, drop = false;
};

struct Move {
  std::filesystem::path cluster_file;
  std::vector<std::string> etcd_nodes;
  std::uint32_t nodes = 0;
  std::filesystem::path data;  // holds all the data folders; empty if they lie on the machines' own disks
  bool is_backup = false;      // so the cluster that it was copied from may be running
  Verdict verdict;
};

Result<> move_cluster(const Move& move);
// For `up`. Gives the folders to a new cluster, at the old one's addresses, whose file is yet to be written.
Result<platform::ClusterFile> open_folders(const std::vector<std::filesystem::path>& data_folders,
                                           const platform::ClusterFile& old, Verdict verdict);

}  // namespace tidewright::deploy

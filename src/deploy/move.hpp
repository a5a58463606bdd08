// Gives a stopped cluster to other machines. docs/moving.md says how it is used, and why it is safe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace tidewright::deploy {

struct Move {
  std::filesystem::path cluster_file;
  std::vector<std::string> etcd_nodes;
  std::uint32_t nodes = 0;
  std::filesystem::path data;  // holds all the data folders; empty if they lie on the machines' own disks
  bool is_backup = false;      // so the cluster that it was copied from may be running
};

Result<> move_cluster(const Move& move);
// Takes back the deletion of each job that one of a back-up's data folders has as done, and names it.
Result<> keep_done_jobs(const std::vector<std::filesystem::path>& data_folders, std::uint64_t cluster_id);

}  // namespace tidewright::deploy

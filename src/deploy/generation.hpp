// Each `move` begins a generation of a cluster, with new keys and an empty etcd. A data folder is marked with
// the last that it served, and never serves an earlier one again.
#pragma once

#include <filesystem>
#include <thread>

#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// 0 if the folder has no mark of this cluster.
Result<std::int64_t> generation_of(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// Bad input if a later generation, or a rival, has taken the folder or the one above. Neither need exist.
Result<> check_not_superseded(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// Marks the folder, and removes earlier marks. Bad input if it has served a later generation, or a rival.
Result<> enter_generation(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// What belongs to this generation alone goes in here, and so is removed with it. The first has the data
// folder itself, so its etcd is never removed: nothing says that it is this cluster's.
std::filesystem::path generation_folder(const std::filesystem::path& data,
                                        const platform::ClusterFile& cluster);

// Ends this process if a later generation takes the folder, as it can where locks bind only one machine.
std::jthread end_when_superseded(std::filesystem::path data, platform::ClusterFile cluster);

}  // namespace tidewright::deploy

// etcd ends at the first write that finds no room, and any program may fill its disk. Its log claims room
// ahead. This does so for its database, and makes room for each snapshot of its log just before that is due.
#pragma once

#include <filesystem>
#include <map>
#include <thread>

#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

constexpr std::uint64_t entries_between_snapshots = 2000;

// For the members that have these folders, which are on one disk. Several processes may do it at once.
std::jthread keep_headroom(platform::ClusterFile cluster,
                           std::map<std::size_t, std::filesystem::path> folders);

}  // namespace tidewright::deploy

// The jobs that were deleted with a cluster file, listed beside it. A `move` that reaches no data folder has
// nothing else to go by.
#pragma once

#include "base/ids.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::client {

// If that folder can be written in. The nodes' own notes are what `delete` answers for.
void note_deletion(const std::filesystem::path& cluster_file, const platform::ClusterFile& cluster,
                   JobId job);
// The latest of those, and of those that the file itself has from earlier moves.
std::vector<JobId> known_deletions(const std::filesystem::path& cluster_file,
                                   const platform::ClusterFile& cluster);

}  // namespace tidewright::client

// An opened back-up has the id of its original, so each would obey the other's notes of deletions. Its data
// folders are therefore marked, and none goes from one cluster to the other.
#pragma once

#include <filesystem>

#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// A file, so that a copy of the folder without its subfolders has it too.
std::filesystem::path opening_mark(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// Bad input if the folder has data from the other side of a `move --backup`.
Result<> check_same_opening(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// Removes the marks of other openings.
Result<> mark_opening(const std::filesystem::path& data, const platform::ClusterFile& cluster);

}  // namespace tidewright::deploy

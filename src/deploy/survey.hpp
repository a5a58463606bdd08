// What `move --data` finds in its folder, and whether that can be dealt. Nothing here changes a file.
#pragma once

#include <filesystem>
#include <vector>

#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

inline constexpr const char* leaving_suffix = ".emptied";

bool is_data_folder(const std::filesystem::path& folder);

// The folders of so many nodes, which may not exist yet, and after them those that are to be emptied.
Result<std::vector<std::filesystem::path>> survey(const std::filesystem::path& root, std::size_t nodes,
                                                  const platform::ClusterFile& cluster);

}  // namespace tidewright::deploy

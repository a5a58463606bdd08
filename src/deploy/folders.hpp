// Whether a folder is safe to keep a cluster in. Nothing here changes what is already in it.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace tidewright::deploy {

// Bad input if another user owns it, can write to it, or owns a link on the way to it. Root is trusted.
// A path to nothing passes, unless such a link is on the way.
Result<> check_private(const std::filesystem::path& path);

// Creates it if need be, checks that it is private, and returns its path with no link in it. What the
// process creates from then on is private too. It warns if a folder above would let another user move it.
Result<std::filesystem::path> claim_folder(const std::filesystem::path& folder);

// Bad input if a node's data folder has a format that this version does not read.
Result<> check_data_format(const std::filesystem::path& data);

}  // namespace tidewright::deploy

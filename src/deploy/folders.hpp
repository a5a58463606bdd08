// Whether a folder is safe to keep a cluster in. Nothing here changes what is already in it.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace tidewright::deploy {

// Bad input if another user owns it, can write to it, or owns a link on the way to it. Root is trusted.
// A path to nothing passes, unless such a link is on the way.
Result<> check_private(const std::filesystem::path& path);

// For a node's data folder, which must also have a format that this version reads. It may be sticky and open
// to all, as a newly mounted tmpfs is, if all that it holds is private: others cannot replace any of that.
Result<> check_data_folder(const std::filesystem::path& data);

// Set to 1, it lets claim_folder() pass over the folders on the way. The nodes of `up` inherit it.
constexpr const char* trust_parents_variable = "TIDEWRIGHT_TRUST_PARENTS";

// Creates it if need be, checks it, and returns its path with no link in it. What the process creates from
// then on is private too. Bad input too if a folder on the way would let another user move it.
using Check = Result<> (*)(const std::filesystem::path&);
Result<std::filesystem::path> claim_folder(const std::filesystem::path& folder, Check check = check_private);

// Where a path led, if a link on it now leads to nothing. Any other path is returned as it is.
std::filesystem::path through_dead_links(std::filesystem::path path);

// For a folder that was claimed, before each later use. Bad input if it is now another user's. If it has gone
// from a sticky folder, where anyone could take its name, it is made again.
Result<> renew_claim(const std::filesystem::path& folder);

}  // namespace tidewright::deploy

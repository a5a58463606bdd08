// An opened back-up has the id of its original, so that it can read its jobs, and an `opening` of its own.
// Notes of deletions are sealed with both, so no note of one cluster counts in another. A data folder's mark
// says which cluster owns it, and thereby which seal its notes have.
#pragma once

#include <filesystem>

#include "base/ids.hpp"
#include "platform/real/cluster_file.hpp"
#include "store/paper_files.hpp"

namespace tidewright::deploy {

// A file, so that a copy of the folder without its subfolders has it too.
std::filesystem::path opening_mark(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// Bad input if the folder has data from the other side of a `--backup`.
Result<> check_same_opening(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// For a folder that has passed that check. It reseals the notes of one that 0.13.0 or before opened.
Result<> mark_opening(const std::filesystem::path& data, const platform::ClusterFile& cluster);

// The deletions that a folder notes under the seal of its owner, which has this opening unless it is marked
// as another's. Some may be void: see store::Stamp::affirmed.
Result<store::Affirmations> deletions_in(const std::filesystem::path& data, store::ClusterId cluster,
                                         store::Opening own);

// Makes `cluster` the folder's owner, and these its only notes. If it is stopped, deletions_in() loses none.
Result<> take_over(const std::filesystem::path& data, const platform::ClusterFile& cluster,
                   const store::Affirmations& deleted);

}  // namespace tidewright::deploy

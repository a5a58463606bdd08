// etcd writes in place, so a copy of `up`'s folder that is hard-linked while it runs hears of all that the
// original does later. The folder has a mark from `up` to `down`, by which such a copy knows itself.
#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace tidewright::deploy {

// Whether the folder's mark is, or was copied from, a hard link to that of another.
Result<bool> was_linked_while_up(const std::filesystem::path& folder);
// Before etcd starts. It fails only if another folder's mark cannot be removed: a full disk does without one.
Result<> mark_as_up(const std::filesystem::path& folder);
// Once etcd has stopped. It leaves another folder's mark as it is.
void mark_as_down(const std::filesystem::path& folder);

}  // namespace tidewright::deploy

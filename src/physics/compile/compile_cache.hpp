// Compiled physics, kept in $XDG_CACHE_HOME/tidewright. They are code that will run as this user, so a folder
// or an entry that anyone else could have written is passed over. So is any trouble: it only saves time.
#pragma once

#include <optional>
#include <string>

namespace tidewright::physics {

std::string hash_of(std::string_view text);

std::optional<std::string> recall_library(const std::string& name);
void keep_library(const std::string& name, const std::string& library);

}  // namespace tidewright::physics

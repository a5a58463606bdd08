// What a client keeps in $XDG_CACHE_HOME/tidewright: compiled physics, and notes on winds. They will be
// believed, or run as this user, so a folder or an entry that anyone else could have written is passed over.
// So is any trouble: it only saves time.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tidewright::platform {

std::string hash_of(std::string_view text);

std::optional<std::string> recall_for_user(const std::string& name);
void keep_for_user(const std::string& name, std::string_view contents);
// Of the entries whose names begin so, it deletes those that were used longest ago.
void trim_for_user(std::string_view prefix, std::uint64_t bytes_max);

}  // namespace tidewright::platform

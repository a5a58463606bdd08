// Damage to the frame of etcd's database, which no seal covers. etcd may start on it all the same, hand it to
// every other member, and then crash in all of them.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidewright::deploy {

// For a member that is stopped, and whose log ends at `log_index`. It reads only the head of each entry.
// A file that cannot be read is not called malformed.
bool database_is_malformed(const std::filesystem::path& etcd_data, std::uint64_t log_index);

}  // namespace tidewright::deploy

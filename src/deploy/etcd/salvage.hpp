// Entries from the database of a member that is not running, which may be all that is left of them.
#pragma once

#include <filesystem>

#include "platform/real/etcd/entries.hpp"

namespace tidewright::deploy {

// Those that were written at this revision, and whose seals hold.
std::vector<platform::EtcdEntry> salvage_entries(const std::filesystem::path& etcd_data,
                                                 std::uint64_t revision);

}  // namespace tidewright::deploy

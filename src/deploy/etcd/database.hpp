// Damage to the frame of etcd's database, which no seal covers. etcd may start on it all the same, hand it to
// every other member, and then crash in all of them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace tidewright::deploy {

struct Database {
  static constexpr std::size_t first_jobs_max = 16;

  bool malformed = false;  // a file that cannot be read is not called so
  // The keys of the oldest jobs' records, which are never removed. Nothing if not all could be read.
  std::optional<std::vector<std::string>> first_jobs;

  // For a member that is not writing, and whose log ends at `log_index`. It reads only the head of each
  // entry.
  static Database read(const std::filesystem::path& etcd_data, std::uint64_t log_index);
};

// The first keys of jobs' records that the log names. etcd writes its database only some time after its log.
Result<std::vector<std::string>> first_jobs_in_log(const std::filesystem::path& etcd_data);

}  // namespace tidewright::deploy

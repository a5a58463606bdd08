// A whole cluster on this machine, in one folder:
//   cluster.toml   settings.toml   etcd/<i>/{pid,log,data}   nodes/<i>/{pid,log,data}   tidewright-seeds/
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/result.hpp"
#include "deploy/move.hpp"

namespace tidewright::deploy {

// What is left out keeps the value it had in the last `up`, or else its default.
struct LocalOptions {
  std::optional<std::uint32_t> nodes;  // at least 2, and never fewer than before
  std::optional<std::uint16_t> threads;
  std::optional<std::uint64_t> field_memory_bytes;
  std::optional<std::uint64_t> particle_memory_bytes;
  std::optional<std::uint64_t> cache_disk_bytes;
  bool is_backup = false;
  Verdict verdict;
  bool ends_with_caller = false;  // the processes are killed if the calling thread ends first
};

// Users keep their own files in the folder too, and may well call one `seeds`.
constexpr const char* seed_folder_name = "tidewright-seeds";

inline std::filesystem::path cluster_file_in(const std::filesystem::path& folder) {
  return folder / "cluster.toml";
}

// Starts whatever is not running, as daemons, and returns once every node is ready for work.
// A paused process is left as it is, and named once the rest are ready.
Result<> up(const std::filesystem::path& folder, const LocalOptions& options);
// Ends every process, paused or not, and keeps the data.
Result<> down(const std::filesystem::path& folder);

}  // namespace tidewright::deploy

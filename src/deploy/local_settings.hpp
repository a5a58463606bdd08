// What `up` remembers about a local cluster, in settings.toml.
#pragma once

#include <vector>

#include "deploy/local_cluster.hpp"

namespace tidewright::deploy {

struct LocalSettings {
  std::vector<std::uint16_t> ports;  // one for each node
  std::uint16_t threads = 0;
  // Else the node's defaults.
  std::optional<std::uint64_t> field_memory_bytes, particle_memory_bytes, cache_disk_bytes;

  // Reads what was saved in the folder, if anything; applies the options; and saves the result.
  static Result<LocalSettings> update(const std::filesystem::path& folder, const LocalOptions& options);
};

}  // namespace tidewright::deploy

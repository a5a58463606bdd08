// Reads a log that an earlier process wrote, a piece at a time, and checks every byte of it.
// Damage costs only the chunks that it touches: the scan searches on for the next header.
#pragma once

#include "platform/platform.hpp"
#include "store/inventory.hpp"

namespace tidewright::store {

struct Findings {
  using Chunks = std::vector<std::pair<ChunkKey, Entry>>;

  Chunks synced;
  Chunks unmarked;  // intact, but perhaps only in the page cache
  std::uint64_t damaged_bytes = 0;
  bool unreadable = false;  // some of those could not be read at all
};

void scan_log(platform::Disk& disk, const std::string& name, std::uint64_t size,
              std::function<void(Findings)> done);

}  // namespace tidewright::store

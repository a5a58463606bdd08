// A checksum of a few short pieces from all over a file, which tells it from another forecast of the same
// size and time. In jobs of 0.13.0 and before, that of a small file covers every byte.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

// `read(offset, to)` returns a Result<>.
Result<std::uint32_t> sample_of(std::uint64_t bytes, bool is_whole, const auto& read) {
  constexpr std::uint64_t pieces = 16;
  std::vector<std::byte> piece(is_whole ? std::min<std::uint64_t>(bytes, 4 * MiB) : 256);
  const std::uint64_t stride =
      is_whole ? piece.size() : std::max<std::uint64_t>((bytes + pieces - 1) / pieces, piece.size());
  std::uint64_t hash = 0;
  for (std::uint64_t start = 0; start < bytes; start += stride) {
    const std::uint64_t room = std::min(stride, bytes - start);
    const std::span to(piece.data(), std::min<std::uint64_t>(piece.size(), room));
    // At even steps, all could fall on the same part of each record.
    TW_TRY(read(start + XXH3_64bits(&start, sizeof start) % (room - to.size() + 1), to));
    hash = XXH3_64bits_withSeed(to.data(), to.size(), hash);
  }
  return static_cast<std::uint32_t>(hash);
}

}  // namespace tidewright::platform

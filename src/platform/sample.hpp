// A checksum that tells a file from another of the same size and time. It covers every byte where `submit`
// can afford to read them, and else a few short pieces from all over the file, which still tell another
// forecast.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

constexpr std::uint64_t whole_samples_bytes_max = 256 * MiB;  // for one job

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

inline Result<> add_sample(Objects& objects, Object& object, bool is_whole) {
  const Result<std::uint32_t> sample = sample_of(
      object.bytes, is_whole,
      [&](std::uint64_t offset, std::span<std::byte> to) { return objects.read(object, offset, to); });
  TW_TRY(sample);
  object.sample = *sample;
  object.is_sample_whole = is_whole;
  return {};
}

}  // namespace tidewright::platform

// A checksum of a few short pieces from all over a file. It tells another forecast that has the same size and
// time, without the price of reading either.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "platform/objects.hpp"

namespace tidewright::platform {

// `read(offset, to)` returns a Result<>.
Result<std::uint32_t> sample_of(std::uint64_t bytes, const auto& read) {
  constexpr std::uint64_t pieces = 16;
  std::array<std::byte, 256> piece{};
  const std::uint64_t stride = std::max<std::uint64_t>((bytes + pieces - 1) / pieces, piece.size());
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

inline Result<> add_sample(Objects& objects, Object& object) {
  const Result<std::uint32_t> sample = sample_of(
      object.bytes,
      [&](std::uint64_t offset, std::span<std::byte> to) { return objects.read(object, offset, to); });
  TW_TRY(sample);
  object.sample = *sample;
  return {};
}

}  // namespace tidewright::platform

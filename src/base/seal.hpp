// A checksum after some bytes, for what is kept where we do not trust the keeping.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace tidewright {

inline Bytes sealed(Bytes bytes) {
  const std::uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  append(bytes, bytes_of(checksum));
  return bytes;
}

// What was sealed, if it is intact.
inline std::optional<ByteView> unsealed(ByteView bytes) {
  if (bytes.size() < sizeof(std::uint64_t)) return std::nullopt;
  const ByteView content = bytes.first(bytes.size() - sizeof(std::uint64_t));
  if (XXH3_64bits(content.data(), content.size()) != load<std::uint64_t>(bytes.data() + content.size())) {
    return std::nullopt;
  }
  return content;
}

}  // namespace tidewright

// GRIB's numbers, which are big-endian and have any number of bytes.
#pragma once

#include "base/bytes.hpp"

namespace tidewright::dataset::grib {

inline std::uint64_t number_in(ByteView bytes, std::size_t offset, std::size_t size) {
  std::uint64_t value = 0;
  for (const std::byte byte : bytes.subspan(offset, size)) value = value << 8 | std::to_integer<int>(byte);
  return value;
}

// The first bit is the sign, and the others are the magnitude.
inline std::int64_t signed_in(ByteView bytes, std::size_t offset, std::size_t size) {
  const std::uint64_t value = number_in(bytes, offset, size), sign = std::uint64_t{1} << (8 * size - 1);
  const auto magnitude = static_cast<std::int64_t>(value & ~sign);
  return (value & sign) != 0 ? -magnitude : magnitude;
}

inline void put_number(std::span<std::byte> bytes, std::size_t offset, std::size_t size,
                       std::uint64_t value) {
  for (std::size_t i = size; i-- > 0; value >>= 8) bytes[offset + i] = static_cast<std::byte>(value);
}

// Of a message with one field, or of its header. Empty unless that is GRIB 2, and has the whole section.
inline ByteView section_of(ByteView message, std::uint64_t number) {
  if (message.size() < 16 || message[7] != std::byte{2}) return {};
  for (ByteView rest = message.subspan(16); rest.size() >= 5;) {
    const std::uint64_t length = number_in(rest, 0, 4);
    if (length < 5 || length > rest.size()) break;
    if (number_in(rest, 4, 1) == number) return rest.first(length);
    rest = rest.subspan(length);
  }
  return {};
}

}  // namespace tidewright::dataset::grib

// Byte buffers, and fixed-width values at any alignment. Every machine is little-endian.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <type_traits>
#include <vector>

namespace tidewright {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;
using SharedBytes = std::shared_ptr<const Bytes>;

template <class T>
T load(const std::byte* from) {
  static_assert(std::is_trivially_copyable_v<T>);
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
ByteView bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const std::byte*>(&value), sizeof value};
}

// For a particle or a record, where calling memcpy would cost more than the copy.
inline void copy_small(ByteView from, std::byte* to) {
  const auto in_pieces_of = [&]<std::size_t piece> {
    const std::size_t last = from.size() - piece;
    for (std::size_t at = 0; at < last; at += piece) std::memcpy(to + at, &from[at], piece);
    std::memcpy(to + last, &from[last], piece);
  };
  if (from.size() >= 16) return in_pieces_of.operator()<16>();
  if (from.size() >= 4) return in_pieces_of.operator()<4>();
  if (!from.empty()) in_pieces_of.operator()<1>();
}

inline void append(Bytes& to, ByteView more) { to.insert(to.end(), more.begin(), more.end()); }

constexpr std::size_t KiB = 1024, MiB = 1024 * KiB, GiB = 1024 * MiB;

}  // namespace tidewright

// Particles and records have sizes that only the job knows. A loop over them is several times as fast if it
// is compiled for its size.
#pragma once

#include <utility>

#include "base/bytes.hpp"

namespace tidewright {

template <std::size_t bytes>
using FixedSize = std::integral_constant<std::size_t, bytes>;

// Returns loop(size). The usual sizes are passed as a FixedSize, and others as they are.
template <std::size_t tried = 12, std::size_t last = 64>
decltype(auto) with_item_size(std::size_t size, auto&& loop) {
  if constexpr (tried > last)
    return loop(size);
  else
    return size == tried ? loop(FixedSize<tried>()) : with_item_size<tried + 4, last>(size, loop);
}

template <std::size_t bytes>
void copy_item(const std::byte* from, FixedSize<bytes> /*size*/, std::byte* to) {
  std::memcpy(to, from, bytes);
}
inline void copy_item(const std::byte* from, std::size_t size, std::byte* to) {
  copy_small({from, size}, to);
}

}  // namespace tidewright

// A physics names variables and columns at every call. Calling memcmp would cost more than comparing them.
#pragma once

#include <string_view>

namespace tidewright::detail {

[[gnu::always_inline]] inline bool same_name(std::string_view a, std::string_view b) {
  const std::size_t size = a.size();
  if (size != b.size()) return false;
  if (size < 4)
    return size == 0 || (a[0] == b[0] && a[size / 2] == b[size / 2] && a[size - 1] == b[size - 1]);
  const auto differ_at = [&](std::size_t at) { return __builtin_memcmp(&a[at], &b[at], 4) != 0; };
  for (std::size_t at = 0; at + 4 < size; at += 4)
    if (differ_at(at)) return false;
  return !differ_at(size - 4);
}

}  // namespace tidewright::detail

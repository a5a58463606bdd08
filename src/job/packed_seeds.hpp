// Seeds as they are stored: rows end to end, each a position, a step and the starting values.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "job/particle.hpp"

namespace tidewright::job {

constexpr std::size_t packed_seed_bytes(std::size_t values) {
  return sizeof(field::Vec) + sizeof(Step) + values * sizeof(double);
}

inline Bytes pack_seeds(std::span<const Seed> seeds) {
  Bytes bytes;
  bytes.reserve(seeds.empty() ? 0 : seeds.size() * packed_seed_bytes(seeds[0].values.size()));
  for (const Seed& seed : seeds) {
    append(bytes, bytes_of(seed.position));
    append(bytes, bytes_of(seed.release));
    append(bytes, std::as_bytes(std::span(seed.values)));
  }
  return bytes;
}

inline void unpack_seeds(ByteView rows, std::size_t values, std::vector<Seed>& into) {
  const std::size_t width = packed_seed_bytes(values);
  for (; rows.size() >= width; rows = rows.subspan(width)) {
    Seed& seed = into.emplace_back(Seed{load<field::Vec>(rows.data()), load<Step>(&rows[sizeof(field::Vec)]),
                                        std::vector<double>(values)});
    std::ranges::copy(rows.first(width).subspan(packed_seed_bytes(0)),
                      std::as_writable_bytes(std::span(seed.values)).begin());
  }
}

}  // namespace tidewright::job

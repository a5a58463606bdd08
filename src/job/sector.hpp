// The part of a cluster on which one job runs. Seats lie round a circle at golden-ratio steps, so the seats
// in any arc are spread evenly over zones and hosts, and arcs that do not overlap have no seat in common.
#pragma once

#include <cstdint>

namespace tidewright::job {

struct Sector {
  static constexpr std::uint64_t circle = 1ULL << 32;

  std::uint32_t from = 0;
  std::uint64_t size = circle;

  bool is_whole() const { return size >= circle; }
  double share() const { return static_cast<double>(size) / circle; }
  std::uint32_t end() const { return static_cast<std::uint32_t>(from + size); }
  bool has_seat(std::uint64_t seat) const {
    return static_cast<std::uint32_t>(seat * 0x9e3779b9U - from) < size;
  }
  bool contains(Sector other) const {
    return is_whole() || static_cast<std::uint32_t>(other.from - from) + other.size <= size;
  }
  bool operator==(const Sector&) const = default;
  void serialize(auto& archive) { archive(from, size); }
};

inline constexpr Sector whole_cluster;

}  // namespace tidewright::job

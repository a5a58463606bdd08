// The steps at which there are particles, or results on their way, by member. It may name more steps than
// are occupied, since it has room for only a few ranges.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

// By member: the oldest step that is occupied.
using Frontier = std::map<std::uint32_t, Step>;

// A step may stay occupied for good, as by a node that is heard but cannot step. So occupancy is disbelieved
// once the whole job has stood still for this long. That doubles each time, to outgrow any honest wait.
inline std::chrono::seconds stillness_borne(std::uint32_t times_before) {
  return std::chrono::seconds(120) * (1 << std::min(times_before, 16U));
}

class Occupancy {
 public:
  // Both ends are included.
  struct Range {
    Step first = 0, last = 0;

    void serialize(auto& archive) { archive(first, last); }
  };

  // A copy was released for one leg only, mostly since its particle was lost.
  void add(std::uint32_t member, Range range, bool is_copy = false);
  void add(const Occupancy& other);

  bool overlaps(std::uint32_t member, Range range) const;
  bool has_originals_in(std::uint32_t member, Range range) const;
  Frontier frontier() const;
  Frontier foremost() const;  // the newest steps instead

  void serialize(auto& archive) { archive(ranges_, originals_); }

 private:
  using ByMember = std::map<std::uint32_t, std::vector<Range>>;  // in order, and apart

  static bool overlaps(const ByMember& ranges, std::uint32_t member, Range range);

  ByMember ranges_, originals_;
};

}  // namespace tidewright::job

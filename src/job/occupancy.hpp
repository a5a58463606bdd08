// The steps at which there are particles, or results on their way, by member. It may name more steps than
// are occupied, since it has room for only a few ranges.
#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

// By member: the oldest step that is occupied.
using Frontier = std::map<std::uint32_t, Step>;

class Occupancy {
 public:
  // Both ends are included.
  struct Range {
    Step first = 0, last = 0;

    void serialize(auto& archive) { archive(first, last); }
  };

  void add(std::uint32_t member, Range range);
  void add(const Occupancy& other);

  bool overlaps(std::uint32_t member, Range range) const;
  Frontier frontier() const;

  void serialize(auto& archive) { archive(ranges_); }

 private:
  std::map<std::uint32_t, std::vector<Range>> ranges_;  // in order, and apart
};

}  // namespace tidewright::job

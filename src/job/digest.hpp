// A hash of a set of records. It is a sum, so neither their order nor how they were cut up matters.
#pragma once

#include <string>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tidewright::job {

struct Digest {
  std::uint64_t low = 0, high = 0;

  void add(Trajectory trajectory, double time, ByteView values);
  // Several records of one trajectory, whose values lie end to end.
  void add(Trajectory trajectory, std::span<const double> times, ByteView values);
  Digest& operator+=(const Digest& other);
  std::string hex() const;

  bool operator==(const Digest&) const = default;
  void serialize(auto& archive) { archive(low, high); }
  void fields(auto& visit) {
    visit(1, low);
    visit(2, high);
  }
};

}  // namespace tidewright::job

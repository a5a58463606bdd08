// The order in which a visit's particles take their lanes.
//
// Neighbours go together, from the brick's lowest z to its highest. They read the same cache lines,
// and they follow the prefetching, which goes through the brick in that order too.
#pragma once

#include "base/bytes.hpp"
#include "field/edges.hpp"

namespace tidewright::physics {

class LineUp {
 public:
  explicit LineUp(std::size_t particle_bytes) : particle_bytes_(particle_bytes) {}

  // The particles must outlive the last take(). Any positions will do, even NaN.
  void begin(ByteView particles, const field::Edges::Interior& brick);
  std::size_t size() const { return order_.size() - taken_; }
  bool empty() const { return size() == 0; }
  ByteView take() {
    if (size() > prefetched_ahead) __builtin_prefetch(at(taken_ + prefetched_ahead).data());
    return at(taken_++);
  }

 private:
  static constexpr std::size_t prefetched_ahead = 4;

  ByteView at(std::size_t turn) const {
    return {&particles_[order_[turn] * particle_bytes_], particle_bytes_};
  }

  const std::size_t particle_bytes_;
  ByteView particles_;
  std::vector<std::uint32_t> order_;
  std::vector<std::uint8_t> bins_;
  std::size_t taken_ = 0;
};

}  // namespace tidewright::physics

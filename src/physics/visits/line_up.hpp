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
  std::size_t size() const { return order_.data() + order_.size() - next_; }
  bool empty() const { return size() == 0; }
  // The next particle's number in the visit.
  std::uint32_t next() const { return *next_; }
  std::uint32_t take() {
    if (size() > prefetched_ahead) {
      const std::byte* const soon = particle(next_[prefetched_ahead]).data();
      __builtin_prefetch(soon);
      __builtin_prefetch(soon + std::min<std::size_t>(particle_bytes_, 64) - 1);
    }
    return *next_++;
  }
  ByteView particle(std::size_t number) const {
    return {&particles_[number * particle_bytes_], particle_bytes_};
  }

 private:
  static constexpr std::size_t prefetched_ahead = 64;  // lanes often change hands all at once

  const std::size_t particle_bytes_;
  ByteView particles_;
  std::vector<std::uint32_t> order_;
  std::vector<std::uint8_t> bins_;
  const std::uint32_t* next_ = nullptr;
};

}  // namespace tidewright::physics

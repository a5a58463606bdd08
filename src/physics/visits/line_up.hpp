// The order in which a visit's particles take their lanes.
//
// Neighbours go together, from the brick's lowest z to its highest. They read the same cache lines,
// and they follow the prefetching, which goes through the brick in that order too. Where there is a ground,
// they go row by row, and by z within a row. So a batch is either near the ground or far from it.
#pragma once

#include "base/bytes.hpp"
#include "field/edges.hpp"
#include "job/particle.hpp"

namespace tidewright::physics {

class LineUp {
 public:
  explicit LineUp(std::size_t particle_bytes) : particle_bytes_(particle_bytes) {}

  // The particles that are still waiting. A tight loop takes a copy, which stays in registers.
  class Queue {
   public:
    std::size_t size() const { return end_ - next_; }
    std::uint32_t taken() const { return next_ - begin_; }
    bool empty() const { return next_ == end_; }
    // The next particle's number in the visit.
    std::uint32_t next() const { return *next_; }
    std::uint32_t take() {
      const std::byte* const soon = particle(next_[prefetched_ahead]);
      __builtin_prefetch(soon);
      __builtin_prefetch(soon + sizeof(job::ParticleHeader));
      return *next_++;
    }
    const std::byte* particle(std::size_t number) const { return particles_ + number * particle_bytes_; }

   private:
    friend LineUp;
    const std::byte* particles_ = nullptr;
    std::size_t particle_bytes_ = 0;
    const std::uint32_t *begin_ = nullptr, *next_ = nullptr, *end_ = nullptr;
  };

  // It lasts as long as the particles, and until the next call. Any positions will do, even NaN.
  Queue of(ByteView particles, const field::Edges::Interior& brick);
  Queue as_they_lie(ByteView particles);

 private:
  Queue unordered(ByteView particles);

  static constexpr std::size_t prefetched_ahead = 64;  // lanes often change hands all at once

  const std::size_t particle_bytes_;
  std::vector<std::uint32_t> order_;  // and as many more as are prefetched
  std::vector<std::uint8_t> bins_;
};

}  // namespace tidewright::physics

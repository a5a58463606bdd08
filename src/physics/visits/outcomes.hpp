// What visits made of their particles, as flat arrays that can be passed between processes.
#pragma once

#include "physics/stepper.hpp"

namespace tidewright::physics {

struct Destination {
  std::uint32_t window = 0;
  field::BrickIndex brick = 0;

  static constexpr Destination home() { return {~0U, ~0U}; }
  bool operator==(const Destination&) const = default;
};

struct Records {
  struct Place {
    std::uint32_t particle;  // its number among the outcomes
    Step step;
  };
  std::vector<Place> places;
  Bytes values;
  sums::Entries sums;

  void clear() { places.clear(), values.clear(), sums.clear(); }
};

// Each particle has a number of its own, so none can be lost or doubled.
struct Outcomes {
  std::byte* particles;  // may be where the visit's own lie, if those are lined up already
  Destination* destinations;
  Records& records;
  std::uint32_t first = 0;  // the number of the visit's first particle
};

// Outcomes are handled in parts of this size, which stay in the first cache from one pass to the next.
inline std::size_t particles_in_a_part(std::size_t particle_bytes) {
  return std::max<std::size_t>(18 * KiB / particle_bytes, 16);
}

// Gives outcomes to an outlet.
class Delivery {
 public:
  explicit Delivery(std::size_t particle_bytes) : particle_bytes_(particle_bytes) {}

  void make(ByteView particles, std::span<const Destination> destinations, const Records& records,
            Outlet& outlet);
  // Of one part, whose records the outlet already has. It gets a few runs for each destination.
  void send_on(ByteView particles, std::span<const Destination> destinations, Outlet& outlet);

 private:
  struct Run {
    Destination destination;
    std::size_t end = 0;  // first its size, and then where its next particle goes
  };
  std::uint32_t begin_run(Destination destination);
  bool find_long_runs(std::span<const Destination> destinations);
  ByteView sort_into_runs(ByteView particles, std::span<const Destination> destinations);

  const std::size_t particle_bytes_;
  std::vector<RecordKey> keys_;
  std::vector<Run> runs_;
  std::vector<std::uint32_t> table_;  // by a hash of the destination: 1 + its run, or 0
  std::vector<std::uint32_t> run_numbers_;
  Bytes sorted_;
};

// Unlike resize(), it does not clear the same bytes again for each task.
template <class T>
std::span<T> room_in(std::vector<T>& buffer, std::size_t count) {
  if (buffer.size() < count) buffer.resize(count);
  return {buffer.data(), count};
}

}  // namespace tidewright::physics

// The particles of a batch, one to a lane, with room for their States.
#pragma once

#include <cstring>
#include <tidewright/physics.hpp>

#include "base/bytes.hpp"
#include "field/kernels/kernels.hpp"
#include "physics/calls/aligned_bytes.hpp"

namespace tidewright::physics {

static_assert(batch_size_max == field::lanes_max);

inline bool is_finite(const Vec& v) {
  return std::isfinite(v[0]) && std::isfinite(v[1]) && std::isfinite(v[2]);
}
inline Vec lane_of(const Vecs& lanes, int lane) { return {lanes[0][lane], lanes[1][lane], lanes[2][lane]}; }
inline void set_lane(Vecs& lanes, int lane, const Vec& v) {
  for (int a = 0; a < 3; ++a) lanes[a][lane] = v[a];
}
// All of them: a copy of fixed size is quicker than a call to memcpy.
inline void copy_lanes(const Vecs& from, Vecs& to) {
  for (int a = 0; a < 3; ++a) to[a] = from[a];
}

[[gnu::always_inline]] inline void copy_state(const std::byte* from, std::size_t size, std::byte* to) {
  if (size == 8)
    std::memcpy(to, from, 8);
  else if (size > 0)
    copy_small({from, size}, to);
}

class Bunch : public detail::Bunch {
 public:
  static constexpr std::size_t margin =
      256;  // bytes that are no State's, before the first and after the last

  Bunch(std::size_t state_size, int lanes)
      : detail::Bunch{}, state_size_(state_size), memory_(state_size * lanes + 2 * margin, 64) {
    states = static_cast<std::byte*>(memory_.data()) + margin;
  }
  Bunch(const Bunch&) = delete;

  std::size_t state_size() const { return state_size_; }
  std::byte* state(int lane) const { return static_cast<std::byte*>(states) + lane * state_size_; }

  // What a physics may change.
  void copy_outcome(const Bunch& from, int from_lane, int lane) {
    set_lane(position, lane, lane_of(from.position, from_lane));
    stopped[lane] = from.stopped[from_lane];
    copy_state(from.state(from_lane), state_size_, state(lane));
  }
  // What it may not.
  void copy_identity(const Bunch& from, int from_lane, int lane) {
    time[lane] = from.time[from_lane];
    id[lane] = from.id[from_lane];
    step[lane] = from.step[from_lane];
    seed = from.seed;
    member = from.member;
    first_trajectory = from.first_trajectory;
  }

 private:
  std::size_t state_size_;
  AlignedBytes memory_;
};

}  // namespace tidewright::physics

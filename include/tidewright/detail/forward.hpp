// What the types of physics.hpp must name of the engine. No physics needs it.
#pragma once

#include <array>
#include <cstdint>

namespace tidewright {
struct Dispersion;
}

namespace tidewright::detail {

// What may be asked at a position and a time: the wind, or where a scheme takes a particle from there.
enum class Question : std::uint8_t { wind, euler, midpoint, rk4 };

// What may be asked of the air, for a batch.
enum class OfAir : std::uint8_t { temperature, density, surface_pressure, top_level, height, z_at_height };

struct Answers;
struct Bunch;
struct Engine;
struct Parcels;

[[gnu::always_inline]] inline bool same_bits(double a, double b) {
  return __builtin_bit_cast(std::uint64_t, a) == __builtin_bit_cast(std::uint64_t, b);
}

// An RK4 step that was worked out beforehand, and rides with its particle. If step() begins with just that
// one, the compiler can see so. Then no call is left in its place, and the loop over a batch can be
// vectorised.
struct Ahead {
  bool is_known;
  double x, y, z, time, dt;
  double to_x, to_y, to_z;

  [[gnu::always_inline]] bool take(std::array<double, 3>& position, double when, double step) const {
    if (!(is_known && same_bits(position[0], x) && same_bits(position[1], y) && same_bits(position[2], z) &&
          same_bits(when, time) && same_bits(step, dt)))
      return false;
    position[0] = to_x, position[1] = to_y, position[2] = to_z;
    return true;
  }
};

// Where a one-particle step() looks for its answers. They lie in the order that they are expected.
struct Cue {
  const Answers *first, *next;
  int lane;
};

// It lies just beyond a particle's State. These bytes are small numbers, so that adding to one shows.
struct Guard {
  unsigned char bytes[24] = {1, 2, 3, 4, 5, 6, 7, 8, 1, 2, 3, 4, 5, 6, 7, 8, 1, 2, 3, 4, 5, 6, 7, 8};
};

}  // namespace tidewright::detail

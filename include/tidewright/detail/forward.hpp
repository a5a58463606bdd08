// What the types of physics.hpp must name of the engine. No physics needs it.
#pragma once

#include <cstdint>

namespace tidewright::detail {

// What may be asked at a position and a time: the wind, or where a scheme takes a particle from there.
enum class Question : std::uint8_t { wind, euler, midpoint, rk4 };

// What may be asked of the air, for a batch.
enum class OfAir : std::uint8_t { temperature, density, surface_pressure, top_level, height, z_at_height };

struct Answers;
struct Bunch;
struct Engine;

// Where a one-particle step() looks for its answers. They lie in the order that they are expected.
struct Cue {
  const Answers *first, *next;
  int lane;
};

}  // namespace tidewright::detail

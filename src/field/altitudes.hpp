// Where a field has a ground and a temperature, a brick also holds each point's altitude above the lowest
// level of its column, by the hypsometric equation for dry air. So heights are integrated once for each brick
// and snapshot, and not at each step. Air reads them.
//
// What it holds is the mean temperature from that level up: the altitude, over the ascent and
// metres_per_kelvin. Unlike the altitude of a hybrid level, that hardly depends on the ground, and so it can
// be interpolated over steep mountains.
#pragma once

#include <optional>

#include "field/brick.hpp"

namespace tidewright::field {

constexpr double gravity = 9.80665;                               // m/s2
constexpr double dry_air_constant = 287.05287;                    // J/(kg K)
constexpr double metres_per_kelvin = dry_air_constant / gravity;  // of the scale height

// Once the brick's variables are in place. It does nothing unless the field has_altitudes().
// Above a fill value that the ground does not explain, or a temperature that is not positive, a column's
// altitudes are NaN. The instruction set, by default the best, changes no bit.
void add_altitudes(const Bricks& bricks, BrickIndex brick, float* values,
                   std::optional<InstructionSet> set = {});

}  // namespace tidewright::field

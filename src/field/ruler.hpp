// From a coordinate to a cell of an axis. It knows nothing of bricks, so neither does any weight.
#pragma once

#include <algorithm>
#include <bit>

#include "field/description.hpp"

namespace tidewright::field {

struct Place {
  std::int32_t cell = 0;
  float part = 0;  // how far through the cell, from 0 to 1
};

// On an evenly spaced axis, x * scale + offset is a double whose upper word counts cells and whose
// lower word is the fraction: the offset includes this number, which has an ulp of 2^-32.
constexpr double fixed_point_zero = 0x1.8p20;
constexpr std::int32_t fixed_point_upper_word = 0x41380000;
constexpr std::int32_t cells_max = 200'000;  // of one axis, so that the upper word can count them

// To the nearest whole number, by arithmetic that vectorises on any processor. For |x| < 2^51.
template <class Real>
[[gnu::always_inline]] inline Real nearest_whole(Real x) {
  return (x + 0x1.8p52) - 0x1.8p52;
}

// The vector kernels repeat locate(), operation for operation, from these members.
struct Ruler {
  // It refers to the axis, which must outlive it.
  Ruler(const Axis& axis, bool is_longitude);

  // Beyond a wall, the place is at the wall. Any coordinate will do, even NaN.
  Place locate(double x) const {
    if (turn > 0) x = centred(x);
    if (!even) return locate_centred(x);
    const Place place = place_of_fixed(x * scale + offset);
    return place.cell >= 0 && place.cell < std::max(cells, 1) ? place : locate_centred(x);
  }
  Place locate_centred(double x) const;
  static Place place_of_fixed(double fixed) {
    const auto bits = std::bit_cast<std::uint64_t>(fixed);
    return {static_cast<std::int32_t>((bits >> 32) - fixed_point_upper_word),
            static_cast<float>(static_cast<std::int32_t>(bits >> 1 & 0x7fffffff)) * 0x1p-31f};
  }
  // By whole turns, to within half a turn of the axis's middle.
  template <class Real>
  [[gnu::always_inline]] Real centred(Real x) const {
    return x - turn * nearest_whole((x - middle) * per_turn);
  }
  // The cell of an uneven axis that holds x, which is between low and high.
  std::int32_t search(double x) const;
  // Point `cells` of a periodic axis is one period after point 0.
  double point(std::int32_t i) const { return i == cells && periodic ? high : points[i]; }
  // What turns a distance from the start of an uneven axis's cell into a part.
  double per_width(std::int32_t cell) const { return per_widths_[cell]; }

  const double* points;
  std::int32_t cells;
  bool periodic;
  bool even = true;
  double low, high;
  double turn = 0, per_turn = 0, middle = 0;  // if turn is not 0, coordinates are centred() first
  double scale = 0, offset = fixed_point_zero;
  double fixed_min = fixed_point_zero, fixed_max = fixed_point_zero;  // the walls, in fixed point

 private:
  void tabulate();
  std::size_t stretch_of(double x) const {
    return static_cast<std::int32_t>((x - low) * stretches_per_unit_);
  }

  // For an uneven axis. It is cut into equal stretches, so that a search need look at only a few cells.
  std::vector<double> per_widths_;
  double stretches_per_unit_ = 0;
  std::vector<std::int32_t> first_searched_;  // by stretch
  std::int32_t cells_searched_ = 1;
};

}  // namespace tidewright::field

// The layers of air over one place at one time, from the temperatures and their means that a brick holds.
#pragma once

#include <cstring>

#include "field/layer.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {

// Linear in time, y and then x, each in this way.
template <class Values, class Weight>
[[gnu::always_inline]] inline Values between(Values a, Values b, Weight weight) {
  return a + weight * (b - a);
}

// It is for use at once, with no other read between. A layer has the number of the level at its top. The
// highest has no top, and the lowest no base.
class AirColumn {
 public:
  // In a brick, from the temperatures to their means.
  static std::ptrdiff_t levels_to_means(const Description& field);
  // The highest that has a pressure.
  [[gnu::always_inline]] static std::int32_t first_level(const Levels& levels) {
    return levels.top_ap > 0 || levels.top_b > 0 ? 0 : 1;
  }

  // Of the temperature at the first level, if the brick in focus has these cells along x and y.
  [[gnu::always_inline]] static std::optional<Corners> corners_in(const Focus& focus, std::size_t temperature,
                                                                  std::array<Place, 2> places,
                                                                  float later_weight) {
    std::size_t first = focus.slots[temperature].start;
#pragma GCC unroll 2
    for (int a = 0; a < 2; ++a) {
      const Ruler& ruler = focus.rulers[a];
      std::int32_t cell = places[a].cell - focus.first[a];
      if (ruler.periodic) cell += cell < 0 ? ruler.cells : cell >= focus.cells[a] ? -ruler.cells : 0;
      if (cell < 0 || cell >= focus.cells[a]) return std::nullopt;
      first += static_cast<std::size_t>(cell) * focus.scalar_strides[a];
    }
    return Corners{focus.earlier + first,
                   focus.later + first,
                   focus.scalar_strides,
                   {places[0].part, places[1].part, 0},
                   later_weight};
  }

  // The corners are those of the temperature at the first level.
  AirColumn(const Corners& corners, std::ptrdiff_t levels_to_means, const Levels& levels, double ground)
      : corners_(corners),
        to_means_(levels_to_means * corners.strides[2]),
        levels_(levels),
        ground_(ground),
        first_level_(first_level(levels)) {}

  // The one whose top is at or above z, and whose base is below it.
  [[gnu::always_inline]] std::int32_t holding(double z) const {
    if (z >= z_of(levels_.cells)) return levels_.cells;
    std::int32_t number = levels_.cell_of(z, ground_);  // but for its rounding
    while (number >= 0 && z < z_of(number)) --number;
    while (z >= z_of(number + 1)) ++number;
    return std::max(number, first_level_ - 1);
  }
  // Goes from a layer to the one whose top is at or above this altitude, and whose base is below it. The
  // altitude is `height` above the ground.
  struct Found {
    std::int32_t number;
    Layer layer;
  };
  void reach(double altitude, double height, Found& found) const;

  struct Ends {
    std::int32_t upper, lower;  // levels; the same, if it has only one
    bool has_top, has_base;
  };
  [[gnu::always_inline]] Ends ends_of(std::int32_t number) const {
    return {std::max(number, first_level_), std::min(number + 1, levels_.cells), number >= first_level_,
            number < levels_.cells};
  }

  [[gnu::always_inline]] Layer layer(std::int32_t number) const {
    const Ends ends = ends_of(number);
    const std::ptrdiff_t dz = corners_.strides[2];
    // The lowest level's temperature is its own mean.
    Floats values = ends.has_base
                        ? blend(corners_, ends.upper * dz, (ends.lower - ends.upper) * dz, to_means_)
                        : blend(corners_, ends.upper * dz + to_means_, 0, 0);
    if (std::isnan((values[0] + values[1]) + (values[2] + values[3]))) [[unlikely]]
      values = beside_fill_values(ends);
    return Layer::of(levels_.ascent(ends.upper, ground_), levels_.ascent(ends.lower, ground_),
                     {values[0], values[1], values[2], values[3]});
  }
  [[gnu::always_inline]] Found find(double z) const {
    const std::int32_t number = holding(z);
    return {number, layer(number)};
  }
  [[gnu::always_inline]] double altitude_in(const Layer& layer, double z) const {
    return layer.altitude_at(detail::log(z_of(levels_.cells) / z));
  }
  double z_in(const Layer& layer, double altitude) const {
    return z_of(levels_.cells) * detail::exp(-layer.ascent_at(altitude));
  }

  // Fills a layer's 16 pairs of corners along x, which are at pair(n): y fastest, then level, then means
  // before temperatures, and then time. One that has a mean but no temperature is under the ground, and takes
  // the temperature above it, as its mean did.
  [[gnu::always_inline]] void load(const Corners& from, Ends ends, auto pair) const {
    const std::ptrdiff_t dx = from.strides[0], dy = from.strides[1], dz = corners_.strides[2],
                         to_means = to_means_;
    const float *const earlier = from.earlier, *const later = from.later;
    const auto column_of = [&](int row) { return (row < 4 ? earlier : later) + (row & 1) * dy; };
    const auto level_of = [&](int row) { return (row & 2 ? ends.lower : ends.upper) * dz; };
    if (dx == 1) [[likely]] {
      using Two = float __attribute__((vector_size(8)));
      Two sums[2] = {};
#pragma GCC unroll 8
      for (int row = 0; row < 8; ++row) {
        const float* const at = column_of(row) + level_of(row);
        Two temperatures;
        std::memcpy(&temperatures, at, sizeof(Two));
        sums[row / 4] += temperatures;
        std::memcpy(pair(row + (row & 4)), at + to_means, sizeof(Two));
        std::memcpy(pair(row + (row & 4) + 4), &temperatures, sizeof(Two));
      }
      if (const Two sum = sums[0] + sums[1]; !std::isnan(sum[0] + sum[1])) [[likely]]
        return;
    }
    for (int corner = 0; corner < 16; ++corner) {
      const int row = corner / 2, x = corner % 2;
      const float* const column = column_of(row) + x * dx;
      std::ptrdiff_t at = level_of(row);
      const float mean = pair(row + (row & 4))[x] = column[to_means + at];
      while (!std::isnan(mean) && std::isnan(column[at]) && at > 0) at -= dz;
      pair(row + (row & 4) + 4)[x] = column[at];
    }
  }
  [[gnu::always_inline]] void prefetch_means(Ends ends) const {
#pragma GCC unroll 8
    for (int row = 0; row < 8; ++row)
      __builtin_prefetch((row < 4 ? corners_.earlier : corners_.later) + to_means_ +
                         std::ptrdiff_t{row & 1} * corners_.strides[1] +
                         std::ptrdiff_t{row & 2 ? ends.lower : ends.upper} * corners_.strides[2]);
  }
  const Corners& corners() const { return corners_; }

 private:
  using Floats = float __attribute__((vector_size(16)));

  [[gnu::always_inline]] double z_of(std::int32_t level) const { return levels_.z_of(level, ground_); }

  // The means of the upper and lower level, and then their temperatures.
  [[gnu::always_inline]] static Floats blend(const Corners& corners, std::ptrdiff_t first, std::ptrdiff_t dz,
                                             std::ptrdiff_t to_means) {
    using Pairs = double __attribute__((vector_size(16)));
    const auto rows = [&](const float* at) {  // along x, at both levels
      double upper, lower;
      std::memcpy(&upper, at, sizeof upper);
      std::memcpy(&lower, at + dz, sizeof lower);
      return Floats(Pairs{upper, lower});
    };
    const auto now = [&](std::ptrdiff_t at) {
      return between(rows(corners.earlier + at), rows(corners.later + at), corners.later_weight);
    };
    const auto face = [&](std::ptrdiff_t at) {
      return between(now(at), now(at + corners.strides[1]), corners.parts[1]);
    };
    const Floats means = face(first + to_means), temperatures = face(first);
    const Floats west = __builtin_shufflevector(means, temperatures, 0, 2, 4, 6);
    const Floats east = __builtin_shufflevector(means, temperatures, 1, 3, 5, 7);
    return corners.strides[0] == 0 ? west : between(west, east, corners.parts[0]);
  }
  Floats beside_fill_values(Ends ends) const;

  Corners corners_;
  std::ptrdiff_t to_means_;
  const Levels& levels_;
  double ground_;
  std::int32_t first_level_;
};

}  // namespace tidewright::field

// How the points along one axis are divided among slabs.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidewright::field {

// Slabs are numbered in the file's direction, and points in the field's.
//
// With no seam, slabs have `period` points, from the file's first. With one, they follow bricks of `period`
// cells: the `seam` points that two neighbours share with their halos are one slab, and those between two
// seams another. So a brick needs whole slabs, and no point is read in vain.
struct Division {
  std::int32_t length = 1, period = 1, seam = 0;
  bool reversed = false;

  struct Range {
    std::int32_t first, end;
  };

  std::int32_t count() const { return (seam == 0 ? (length - 1) / period : rising_place(length - 1)) + 1; }

  std::int32_t place_of(std::int32_t point) const {
    if (seam == 0) return (reversed ? length - 1 - point : point) / period;
    return reversed ? count() - 1 - rising_place(point) : rising_place(point);
  }

  Range points_of(std::int32_t place) const {
    if (seam == 0) {
      const std::int32_t first = place * period, end = first + std::min(period, length - first);
      return reversed ? Range{length - end, length - first} : Range{first, end};
    }
    if (reversed) place = count() - 1 - place;
    const auto start = [this](std::int32_t of) { return of / 2 * period + of % 2 * seam - seam / 2; };
    return {std::max(start(place), 0), std::min(start(place + 1), length)};
  }

 private:
  std::int32_t rising_place(std::int32_t point) const {
    const std::int32_t shifted = point + seam / 2;
    return 2 * (shifted / period) + (shifted % period < seam ? 0 : 1);
  }
};

}  // namespace tidewright::field

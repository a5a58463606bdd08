// Where the values of a brick lie.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field::test {

// Of the box's nth point, with x fastest.
inline Vec position_of(const Description& field, const Box& box, std::size_t nth) {
  Vec position;
  for (int a = 0; a < 3; nth /= box.size[a++]) {
    const std::vector<double>& points = field.axes[a].points;
    position[a] = points[(box.first[a] + points.size() + nth % box.size[a]) % points.size()];
  }
  return position;
}

}  // namespace tidewright::field::test

// The vertical coordinate: from z to a place among the levels, and where the top and bottom are.
// It is given the ground under a position, and knows nothing of x and y.
#pragma once

#include <optional>

#include "field/brick.hpp"

namespace tidewright::field {

struct Walls {
  double low, high;
};

// Where a step that ends at z is put. With Boundary::leave it stays where it is.
double confined(double z, Walls walls, Boundary boundary);

// `ground` is the surface pressure in z's units. The vector kernels repeat locate() from these members.
struct Levels {
  // It refers to the bricks, which must outlive it.
  explicit Levels(const Bricks& bricks);

  // Above the first level or below the last, the place is at that level. Only hybrid levels need the
  // ground, and give nothing unless they can_stand_on() it.
  std::optional<Place> locate(double z, double ground) const;
  // False for a fill value, and for a pressure so odd that levels would cross.
  [[gnu::always_inline]] bool can_stand_on(double ground) const {
    return ground > ground_min && ground < ground_max;
  }
  template <class Real>
  [[gnu::always_inline]] Real level(std::int32_t k, Real ground) const {
    return ap[k] + b[k] * ground;
  }
  template <class Real>
  [[gnu::always_inline]] Real top(Real ground) const {
    return top_ap + top_b * ground;
  }
  Walls walls(double ground) const { return {std::min(top(ground), ground), ground}; }

  // For hybrid levels. No result depends on the `guess`, which is any cell.
  Place locate_hybrid(double z, double ground, std::int32_t guess) const;
  std::int32_t search(double z, double ground, std::int32_t guess) const;

  const double *ap, *b;  // for fixed levels, the axis and zeros
  std::int32_t cells;
  double top_ap, top_b;
  double ground_min = 0, ground_max;

  Levels(const Levels&) = delete;

 private:
  const Ruler* fixed_;  // null for hybrid levels
  std::vector<double> zeros_;
};

}  // namespace tidewright::field

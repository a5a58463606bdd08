// What becomes of a position at the edges of the domain.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field {

class Edges {
 public:
  explicit Edges(const Bricks& bricks);

  // Wraps a finite position round periodic axes and over the poles.
  void wrap(Vec& position) const;
  // For the end of a step: wraps it, and holds it at the top and bottom. False if it has left the domain.
  bool settle(Vec& position) const;

  // A position from `low` to `high` is in the brick, and settle() has nothing to do.
  struct Interior {
    Vec low, high;
  };
  Interior interior(BrickIndex brick) const;

 private:
  const Bricks& bricks_;
  bool on_sphere_;
  Vec wrap_low_{}, period_{};  // a period of 0 does not wrap
  Vec wall_low_{}, wall_high_{};
};

}  // namespace tidewright::field

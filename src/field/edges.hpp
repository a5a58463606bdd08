// What becomes of a position at the edges of the domain. Where there is a ground, the top and bottom
// depend on the field's values, and Sampler::meet_ground() sees to them.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field {

class Edges {
 public:
  explicit Edges(const Bricks& bricks);

  // Wraps a finite position round periodic axes and over the poles.
  void wrap(Vec& position) const;
  // For the end of a step: wraps it, and confines it to the top and bottom. False if it has left.
  bool settle(Vec& position) const {
    bool settled = true;
    for (int a = 0; a < 3; ++a)
      settled &= (position[a] >= settled_.low[a]) & (position[a] <= settled_.high[a]);
    return settled || settle_at_edge(position);
  }

  // A position from `low` to `high` is in the brick, and settle() has nothing to do.
  struct Interior {
    Vec low, high;
  };
  Interior interior(BrickIndex brick) const;

  // A brick, and so many `cells` beyond each face.
  struct Vicinity {
    Interior interior;     // as much of it as settle() has nothing to do in
    Vec low, high;         // all of it, which may run over the end of a periodic axis
    bool is_known = true;  // if not, both are empty
  };
  Vicinity vicinity(BrickIndex brick, const Vec& cells) const;
  bool includes(const Vicinity& vicinity, const Vec& settled) const;

 private:
  Index end_of(BrickIndex brick, int side) const;
  bool settle_at_edge(Vec& position) const;
  Interior interior_of(const Index& first, const Index& last) const;

  const Bricks& bricks_;
  bool on_sphere_;
  const bool has_axes_;        // if not, no box of positions is known to be inside, and each is looked up
  Vec wrap_low_{}, period_{};  // a period of 0 does not wrap
  Vec wall_low_{}, wall_high_{};
  Interior settled_;  // of the whole grid
};

}  // namespace tidewright::field

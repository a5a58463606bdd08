// Whether eddies may carry a particle from one column of the boundary layer to another. The rule is that of
// Metropolis and Hastings, so as much air crosses each way, however the columns differ and however long the
// step is. journal/well-mixed-on-slopes.md has the argument.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "field/maths.hpp"

namespace tidewright::physics {

// One horizontal move, as the eddies of one column would make it. Pairs are along its wind, and across it.
class Crossing {
 public:
  using Pair = std::array<double, 2>;

  // `metres` are east and north, and `downwind` is a unit vector. The rest is as in Walkers.
  Crossing(Pair metres, Pair downwind, Pair variance, Pair covariance) {
    const Pair turned = {metres[0] * downwind[0] + metres[1] * downwind[1],
                         metres[1] * downwind[0] - metres[0] * downwind[1]};
    for (int axis = 0; axis < 2; ++axis) {
      deviation_[axis] = std::sqrt(std::max(variance[axis], 1e-30));
      score_[axis] = turned[axis] / deviation_[axis];
      correlation_[axis] = covariance[axis] / deviation_[axis];
    }
  }

  // How much likelier the move is in that column than in this one.
  double odds_in(const Crossing& there) const {
    return deviation_[0] * deviation_[1] / (there.deviation_[0] * there.deviation_[1]) *
           field::maths::exp(std::max((squares() - there.squares()) / 2, -700.0));
  }

  // The eddy that the move ends with in that column. Its part that is independent of the move is kept.
  double eddy_in(const Crossing& there, int axis, double eddy) const {
    return there.explained(axis) +
           (eddy - explained(axis)) * std::sqrt(there.unexplained(axis) / unexplained(axis));
  }

 private:
  double squares() const { return score_[0] * score_[0] + score_[1] * score_[1]; }
  double explained(int axis) const { return correlation_[axis] * score_[axis]; }
  // The floor is above the rounding of the walk's floats.
  double unexplained(int axis) const { return std::max(1 - correlation_[axis] * correlation_[axis], 1e-4); }

  Pair deviation_, score_, correlation_;  // a score is a distance over its deviation
};

}  // namespace tidewright::physics

// Where a member's particles are crowded. A home's particles are a fair sample of them all, so each home
// judges by those that it releases, without a message.
#pragma once

#include <vector>

#include "field/brick.hpp"

namespace tidewright::placement {

class Crowds {
 public:
  // What was released more than about `memory` particles ago counts for less and less.
  Crowds(std::size_t bricks, double memory) : released_(bricks), memory_(memory) {}

  void count(field::BrickIndex brick) {
    ++released_[brick];
    ++total_;
  }
  // Brings `is_crowded` up to date with what has been counted.
  void review();
  bool is_crowded(field::BrickIndex brick) const { return uneven_ && released_[brick] >= crowd_min_; }

 private:
  std::vector<float> released_;
  double memory_, total_ = 0, crowd_min_ = 0;
  bool uneven_ = false;
};

}  // namespace tidewright::placement

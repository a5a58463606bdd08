// Whether a node keeps coming and going. It is kept by address, so that a restart does not wipe the record.
// Whatever waits for a node, or gives it work, asks this, and so no restart extends a deadline for ever.
#pragma once

#include <utility>

#include "control/pace.hpp"

namespace tidewright::control {

class Steadiness {
 public:
  // It has become absent, or another process has taken its place.
  void note_loss(Duration now) {
    losses_in_a_row_ = now - std::exchange(stirred_at_, now) < calm_after ? losses_in_a_row_ + 1 : 1;
    lost_before_at_ = std::exchange(lost_at_, now);
  }
  // It may die again before it is heard, and then no loss is seen.
  void note_return(Duration now) { stirred_at_ = now; }
  // It was absent under the last coordinator already.
  void inherit_absence(Duration now) { inherited_at_ = now; }
  bool was_absent_before(Duration now) const { return now - inherited_at_ < 15s; }
  Duration lost_at() const { return lost_at_; }

  // Its return is no news, and its silence no mere pause: it is not waited for.
  bool is_restless(Duration now) const { return losses_in_a_row_ >= 3 && now - stirred_at_ < calm_after; }
  // For work that began at `since`, and may take longer than the node stays, however long that is.
  bool keeps_failing(Duration since, Duration now) const {
    return is_restless(now) || (lost_before_at_ > since && now - lost_at_ < 2 * (lost_at_ - lost_before_at_));
  }

 private:
  static constexpr Duration calm_after = 2min;  // longer than any wait for a node

  Duration lost_at_{}, lost_before_at_{}, stirred_at_{}, inherited_at_{};
  std::uint32_t losses_in_a_row_ = 0;
};

}  // namespace tidewright::control

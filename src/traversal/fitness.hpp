// Whether this node can run a job's physics, going by how its tasks end.
#pragma once

#include <algorithm>

#include "job/activity.hpp"
#include "platform/clock.hpp"

namespace tidewright::traversal {

class Fitness {
 public:
  // These two say whether it has changed.
  bool note_success() {
    failing_since_.reset();
    return std::exchange(reason_, std::nullopt).has_value();
  }
  bool note_failure(const std::string& reason, platform::Instant now) {
    failing_since_ = failing_since_.value_or(now);
    const platform::Duration lasted = now - *failing_since_;
    recent_until_ = now + std::clamp<platform::Duration>(lasted, recent_min, recent_max);
    return lasted >= passing && !std::exchange(reason_, reason);
  }

  bool is_unfit() const { return reason_.has_value(); }
  // Afterwards it may steal again, which is how it finds that it is well.
  bool is_known_unfit(platform::Instant now) const { return is_unfit() && now < recent_until_; }
  std::optional<job::Unfitness> report(platform::Instant now) const {
    return reason_ ? std::optional(job::Unfitness{*reason_, is_known_unfit(now)}) : std::nullopt;
  }

 private:
  static constexpr std::chrono::seconds passing{3}, recent_min{15}, recent_max{600};

  std::optional<platform::Instant> failing_since_;  // with no success
  platform::Instant recent_until_{};
  std::optional<std::string> reason_;
};

}  // namespace tidewright::traversal

#include "physics/restarts.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::physics {

int Restarts::begin(int particles) {
  if (particles < 16) return best_;
  batches_ = batches_ % batches_between_trials + 1;
  if (batches_ > trials) return best_;
  if (batches_ == 1) least_.fill(Clock::duration::max());
  particles_ = particles;
  began_ = Clock::now();
  return batches_ % choices;
}

void Restarts::end() {
  if (particles_ == 0) return;
  Clock::duration& least = least_[batches_ % choices];
  least = std::min(least, (Clock::now() - began_) / std::exchange(particles_, 0));
  if (batches_ == trials) best_ = static_cast<int>(std::ranges::min_element(least_) - least_.begin());
}

}  // namespace tidewright::physics

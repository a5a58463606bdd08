#include "ledger/posting.hpp"

namespace tidewright::ledger {

void Posting::run() {
  for (Part& part : parts) {
    if (!part.home) part.home = std::exchange(part.make_home, nullptr)(now);
    Home& home = *part.home;
    for (const Bundle& bundle : std::exchange(part.mail.bundles, {}))
      if (outcome) outcome = home.take(bundle, ahead_max, now);
    // No survey can have found what has only just been released.
    if (outcome && part.survey && home.released().empty()) lost += home.chase(*part.survey, now);
    Bytes its = std::move(home.released());
    part.has_released = !its.empty();
    released.empty() ? released.swap(its) : append(released, its);
  }
}

}  // namespace tidewright::ledger

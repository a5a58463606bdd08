#include "ledger/posting.hpp"

namespace tidewright::ledger {

void Posting::run() {
  for (Part& part : parts) {
    if (!part.home) part.home = std::exchange(part.make_home, nullptr)(now);
    Home& home = *part.home;
    if (part.roll != 0) home.begin_roll(part.roll);
    const std::vector<Bundle> bundles = std::exchange(part.mail.bundles, {});
    for (std::size_t i = 0; i < bundles.size() && outcome; ++i) {
      if (i + 1 < bundles.size()) prefetch_items(bundles[i + 1].items.view());
      outcome = home.take(bundles[i], ahead_max, now);
    }
    if (outcome && part.closes_roll) missed += home.close_roll(now);
    // No survey can have found what has only just been released.
    if (outcome && part.survey && home.released().empty()) late += home.chase(*part.survey, now);
    Bytes its = std::move(home.released());
    part.has_released = !its.empty();
    released.empty() ? released.swap(its) : append(released, its);
  }
}

}  // namespace tidewright::ledger

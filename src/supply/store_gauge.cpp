#include "supply/store_gauge.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
using platform::Duration;

constexpr double newest_weight = 1.0 / 16;
constexpr double refused_share_max = 0.2;
// A queue delays every reply. A crowded processor, or a store with a long tail, lets some through at once.
constexpr Duration queueing_min = 100ms, late_for_min = 200ms;
constexpr int late_replies_min = 16;
// Joining hides the limit, which then takes about a second to find again.
constexpr Duration limited_for = 60s;
constexpr Duration far_wait = 10ms, gathering_min = 20ms, gathering_max = 1s;
// About a ninth of the requests are then refused.
constexpr double window_min = 2, window_max = 32, window_gain = 1.0 / 16, window_loss = 0.5;

}  // namespace

void StoreGauge::note(const platform::Toll& toll, platform::Instant now) {
  refused_ += newest_weight * ((toll.is_refused ? 1 : 0) - refused_);
  window_ = std::clamp(window_ + (toll.is_refused ? -window_loss : window_gain), window_min, window_max);
  if (toll.is_refused) {
    if (refused_ > refused_share_max) limited_until_ = now + limited_for;
    return;
  }
  bytes_ += newest_weight * (static_cast<double>(toll.bytes) - bytes_);
  transfer_s_ += newest_weight * (platform::seconds(toll.transfer) - transfer_s_);
  note_wait(toll.wait, now);
}

void StoreGauge::note_wait(Duration wait, platform::Instant now) {
  quickest_ = std::min(wait, quickest_.value_or(wait));
  // It falls quickly, or ranges would be held while the store stands idle.
  wait_ += (std::min(wait, 2 * gathering_max) - wait_) / (wait < wait_ ? 2 : 8);
  if (wait <= 2 * *quickest_ + queueing_min) {
    late_replies_ = 0;
    return;
  }
  if (late_replies_ == 0) late_since_ = now;
  late_replies_ = std::min(late_replies_ + 1, late_replies_min);
  if (late_replies_ == late_replies_min && now - late_since_ >= late_for_min)
    limited_until_ = now + limited_for;
}

bool StoreGauge::is_far() const { return quickest_ >= far_wait; }

Duration StoreGauge::gathering() const {
  return std::clamp(2 * wait_ - quickest_.value_or(Duration{}), gathering_min, gathering_max);
}

// The wait in a queue is left out, since a server with few workers makes requests queue for its bytes.
std::uint64_t StoreGauge::request_bytes() const {
  const double request_s = platform::seconds(std::max(quickest_.value_or(far_wait), far_wait));
  return static_cast<std::uint64_t>(request_s * bytes_ / std::max(transfer_s_, 1e-6));
}

}  // namespace tidewright::supply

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
constexpr int late_replies_min = 6;
// Joining hides the limit, which then takes about a second to find again.
constexpr Duration limited_for = 60s;
constexpr Duration far_wait = 10ms;
constexpr double transfer_over_wait = 2, wait_over_quickest_max = 8;
// About a ninth of the requests are then refused or late.
constexpr double window_min = 3, window_max = 32, window_gain = 1.0 / 16, window_loss = 0.5;
constexpr double first_window_max = 1 << 20;

}  // namespace

bool StoreGauge::is_late(const platform::Toll& toll) const {
  return toll.wait > 2 * *quickest_ + queueing_min && toll.wait > toll.transfer;
}

void StoreGauge::note(const platform::Toll& toll, platform::Instant now) {
  const auto follow = [](double& mean, double newest) { mean += newest_weight * (newest - mean); };
  follow(refused_, toll.is_refused ? 1 : 0);
  if (!toll.is_refused) {
    quickest_ = std::min(toll.wait, quickest_.value_or(toll.wait));
    follow(bytes_, static_cast<double>(toll.bytes));
    follow(wait_s_, platform::seconds(toll.wait));
    follow(transfer_s_, platform::seconds(toll.transfer));
    if (late_replies_ == 0) late_since_ = now;
    late_replies_ = is_late(toll) ? std::min(late_replies_ + 1, late_replies_min) : 0;
  }
  const bool is_pressed = toll.is_refused || late_replies_ > 0;
  if (toll.is_refused ? refused_ > refused_share_max
                      : late_replies_ == late_replies_min && now - late_since_ >= late_for_min) {
    if (!limits_requests(now)) window_ = window_min;
    limited_until_ = now + limited_for;
  }
  window_ = std::clamp(window_ + (is_pressed ? -window_loss : window_gain), window_min, window_max);
  if (!is_pressed) widen_first_window(1);
}

void StoreGauge::widen_first_window(double by) {
  first_window_ = std::min(first_window_ + by, first_window_max);
}

bool StoreGauge::is_far() const { return quickest_ >= far_wait; }

// A long queue does not count in full, since a server with few workers makes requests queue for its bytes.
std::uint64_t StoreGauge::request_bytes() const {
  const double least_s = platform::seconds(std::max(quickest_.value_or(far_wait), far_wait));
  const double rate = bytes_ / std::max(transfer_s_, 1e-6);
  return static_cast<std::uint64_t>(transfer_over_wait *
                                    std::clamp(wait_s_, least_s, wait_over_quickest_max * least_s) * rate);
}

}  // namespace tidewright::supply

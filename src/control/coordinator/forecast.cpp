#include "control/coordinator/forecast.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

constexpr Duration between_samples = 500ms, remembered = 30s;
constexpr double share_max = 0.99;  // of an open job, any of whose steps may have to be taken again

}  // namespace

void Forecast::note(Steps steps, bool is_running, Duration now) {
  if (!is_running || steps.taken < taken_) samples_.clear();
  all_ = steps.stored + steps.unstored;
  const auto reached = static_cast<std::uint64_t>(steps.share_reached * static_cast<double>(all_));
  const std::uint64_t fresh =
      std::min(steps.taken - std::min(steps.taken, taken_), reached - std::min(reached, useful_));
  useful_ = std::clamp(useful_ + fresh, steps.stored, all_);
  // The pace is measured from the first steps, since the wait for the first wind does not come again.
  const bool begins = samples_.empty() && steps.taken > taken_ && is_running;
  if (begins || (!samples_.empty() && now - samples_.back().at >= between_samples))
    samples_.push_back({now, useful_});
  while (!samples_.empty() && now - samples_.front().at > remembered) samples_.pop_front();
  taken_ = steps.taken;
  now_ = now;
}

std::optional<double> Forecast::share_stepped() const {
  if (all_ == 0) return std::nullopt;
  return std::min(static_cast<double>(useful_) / static_cast<double>(all_), share_max);
}

std::optional<double> Forecast::seconds_left() const {
  if (samples_.size() < 2 || useful_ <= samples_.front().useful || useful_ == all_) return std::nullopt;
  return static_cast<double>(all_ - useful_) / static_cast<double>(useful_ - samples_.front().useful) *
         platform::seconds(now_ - samples_.front().at);
}

}  // namespace tidewright::control

#include "control/coordinator/forecast.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

constexpr Duration between_samples = 500ms, remembered = 30s;

}  // namespace

void Forecast::note(Steps steps, bool is_running, Duration now) {
  if (!is_running || steps.taken < taken_) samples_.clear();
  all_ = steps.stored + steps.unstored;
  useful_ = std::clamp(useful_ + steps.taken - std::min(steps.taken, taken_), steps.stored, all_);
  // The pace is measured from the first steps, since the wait for the first wind does not come again.
  const bool begins = samples_.empty() && steps.taken > taken_ && is_running;
  if (begins || (!samples_.empty() && now - samples_.back().at >= between_samples))
    samples_.push_back({now, steps.taken});
  while (!samples_.empty() && now - samples_.front().at > remembered) samples_.pop_front();
  taken_ = steps.taken;
  now_ = now;
}

std::optional<double> Forecast::share_stepped() const {
  if (all_ == 0) return std::nullopt;
  return static_cast<double>(useful_) / static_cast<double>(all_);
}

std::optional<double> Forecast::seconds_left() const {
  if (samples_.size() < 2 || taken_ == samples_.front().taken) return std::nullopt;
  return static_cast<double>(all_ - useful_) / static_cast<double>(taken_ - samples_.front().taken) *
         platform::seconds(now_ - samples_.front().at);
}

}  // namespace tidewright::control

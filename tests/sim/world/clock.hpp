// One process's clock: it starts anywhere, runs a little fast or slow, and can be made to leap.
#pragma once

#include <map>

#include "sim/world/event_loop.hpp"

namespace tidewright::sim {

class Clock : public platform::Clock {
 public:
  Clock(const Scheduler& scheduler, EventLoop& loop, Duration origin, double rate);

  platform::Instant now() const override;
  double calendar_seconds() const override;
  std::unique_ptr<platform::Alarm> alarm(std::function<void()> ring) override;

  void leap(Duration forward);  // alarms that it passes ring at once
  void shift_calendar(double seconds) { calendar_shift_s_ += seconds; }

 private:
  class Alarm;
  void wind(Alarm& alarm);

  const Scheduler& scheduler_;
  EventLoop& loop_;
  Duration origin_;
  const double rate_;
  double calendar_shift_s_ = 0;
  std::map<std::uint32_t, Alarm*> alarms_;
  std::uint32_t alarms_made_ = 0;
};

}  // namespace tidewright::sim

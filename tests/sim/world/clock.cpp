#include "sim/world/clock.hpp"

#include <optional>

namespace tidewright::sim {

class Clock::Alarm : public platform::Alarm {
 public:
  Alarm(Clock& owner, std::function<void()> callback)
      : clock(owner),
        id(owner.alarms_made_++),
        ring(std::make_shared<std::function<void()>>(std::move(callback))) {
    clock.alarms_[id] = this;
  }
  ~Alarm() override { clock.alarms_.erase(id); }

  void set(Duration from_now) override {
    due = clock.now() + std::min<Duration>(from_now, std::chrono::years(1));
    clock.wind(*this);
  }
  void cancel() override { due.reset(); }
  bool is_set() const override { return due.has_value(); }

  Clock& clock;
  const std::uint32_t id;
  const std::shared_ptr<std::function<void()>> ring;  // shared, since it may destroy this alarm
  std::optional<platform::Instant> due;
  std::uint32_t winding = 0;
};

Clock::Clock(const Scheduler& scheduler, EventLoop& loop, Duration origin, double rate)
    : scheduler_(scheduler), loop_(loop), origin_(origin), rate_(rate) {}

platform::Instant Clock::now() const { return platform::Instant(origin_ + scaled(scheduler_.now(), rate_)); }

double Clock::calendar_seconds() const {
  constexpr double start_of_2027_s = 1'798'761'600;
  return start_of_2027_s + platform::seconds(scheduler_.now()) + calendar_shift_s_;
}

std::unique_ptr<platform::Alarm> Clock::alarm(std::function<void()> ring) {
  return std::make_unique<Alarm>(*this, std::move(ring));
}

void Clock::leap(Duration forward) {
  origin_ += forward;
  for (auto& [id, alarm] : alarms_) {
    if (alarm->due) wind(*alarm);
  }
}

void Clock::wind(Alarm& alarm) {
  constexpr Duration rounding{3};  // so that it never rings early
  const Duration wait = scaled(std::max(*alarm.due - now(), Duration{}), 1 / rate_) + rounding;
  loop_.after(wait, [this, id = alarm.id, winding = ++alarm.winding] {
    const auto found = alarms_.find(id);
    if (found == alarms_.end() || found->second->winding != winding || !found->second->due) return;
    found->second->due.reset();
    const auto ring = found->second->ring;
    (*ring)();
  });
}

}  // namespace tidewright::sim

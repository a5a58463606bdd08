#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "platform/real/loop_core.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

class TimerAlarm final : public Alarm {
 public:
  TimerAlarm(boost::asio::io_context& io, std::function<void()> ring)
      : timer_(io), state_(std::make_shared<State>(State{.ring = std::move(ring)})) {}

  void set(Duration from_now) override {
    state_->is_set = true;
    // A timer that has expired cannot be cancelled, so each setting is numbered.
    auto ring = [weak = std::weak_ptr(state_), setting = ++state_->setting](auto...) {
      const auto state = weak.lock();
      if (!state || state->setting != setting) return;
      state->is_set = false;
      state->ring();
    };
    timer_.expires_after(from_now);
    // To wait for no time would take three system calls.
    if (from_now > Duration::zero()) return timer_.async_wait(std::move(ring));
    boost::asio::post(timer_.get_executor(), std::move(ring));
  }

  void cancel() override {
    state_->is_set = false;
    ++state_->setting;
    timer_.cancel();
  }

  bool is_set() const override { return state_->is_set; }

 private:
  struct State {
    std::function<void()> ring;
    std::uint64_t setting = 0;
    bool is_set = false;
  };
  boost::asio::steady_timer timer_;
  std::shared_ptr<State> state_;  // shared, so that `ring` may destroy the alarm
};

class SteadyClock final : public Clock {
 public:
  explicit SteadyClock(EventLoop& loop) : io_(loop.core().io) {}

  Instant now() const override { return std::chrono::steady_clock::now(); }
  double calendar_seconds() const override {
    return seconds(std::chrono::system_clock::now().time_since_epoch());
  }
  std::unique_ptr<Alarm> alarm(std::function<void()> ring) override {
    return std::make_unique<TimerAlarm>(io_, std::move(ring));
  }

 private:
  boost::asio::io_context& io_;
};

}  // namespace

std::unique_ptr<Clock> make_clock(EventLoop& loop) { return std::make_unique<SteadyClock>(loop); }

}  // namespace tidewright::platform

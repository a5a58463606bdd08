// Runs callbacks on the next turn of the event loop, so that nobody is called from inside their own call.
#pragma once

#include <utility>
#include <vector>

#include "platform/clock.hpp"

namespace tidewright::store {

class Later {
 public:
  explicit Later(platform::Clock& clock)
      : alarm_(clock.alarm([this] {
          for (const auto& callback : std::exchange(callbacks_, {})) callback();
        })) {}

  void operator()(std::function<void()> callback) {
    callbacks_.push_back(std::move(callback));
    if (!alarm_->is_set()) alarm_->set({});
  }

 private:
  std::vector<std::function<void()>> callbacks_;
  std::unique_ptr<platform::Alarm> alarm_;
};

}  // namespace tidewright::store

// Answers ask::SameFiles. It asks the file system away from the event loop, since that may hang.
#pragma once

#include "control/requests.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class FileMatcher {
 public:
  explicit FileMatcher(platform::Platform platform) : platform_(platform) {}

  void answer(ask::SameFiles question, const std::function<void(Answer)>& reply);

 private:
  platform::Platform platform_;
  std::size_t outstanding_ = 0;
};

}  // namespace tidewright::control

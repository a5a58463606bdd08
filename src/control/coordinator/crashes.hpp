// Whether a job crashes one node after another. One node's crashes may be that machine's own fault.
#pragma once

#include <map>
#include <optional>

#include "job/crash.hpp"

namespace tidewright::control {

class Crashes {
 public:
  // The same crash may be added any number of times. Their times are all on one clock.
  void add(const job::Crash& crash);
  // Why the job must not be started again, if it must not.
  const std::optional<std::string>& verdict() const { return verdict_; }

 private:
  std::map<std::string, job::Crash> latest_;  // by node
  std::optional<std::string> verdict_;
};

}  // namespace tidewright::control

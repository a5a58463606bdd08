// Which job a thread is working for, so that a crash can be counted against that job.
#pragma once

#include <optional>

#include "base/ids.hpp"

namespace tidewright {

// The thread works for the job while this lives.
class AtWork {
 public:
  explicit AtWork(JobId job);
  AtWork(const AtWork&) = delete;
  ~AtWork();

  static std::optional<JobId> job();  // safe in a signal handler

 private:
  std::optional<JobId> before_;
};

}  // namespace tidewright

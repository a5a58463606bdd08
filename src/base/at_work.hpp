// Which job a thread is working for, so that a crash can be counted against that job.
#pragma once

#include <optional>
#include <span>

#include "base/ids.hpp"

namespace tidewright {

// The thread works for the job while this lives.
class AtWork {
 public:
  explicit AtWork(JobId job);
  AtWork(const AtWork&) = delete;
  ~AtWork();

  static std::optional<JobId> job();  // safe in a signal handler
  // The jobs that were done, and that this process now works for again.
  static void set_repairs(std::span<const JobId> jobs);
  static bool is_repair(JobId job);  // safe in a signal handler

 private:
  std::optional<JobId> before_;
};

}  // namespace tidewright

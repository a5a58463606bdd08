// Shows a job's progress on standard error: a bar on a terminal, and otherwise a line now and then.
#pragma once

#include <chrono>
#include <deque>

#include "client/client.hpp"

namespace tidewright::cli {

class Progress {
 public:
  Progress();
  ~Progress();  // ends the bar's line

  void show(const Result<control::JobStatus>& status);
  // Says how the trajectories of a job that is done ended.
  void conclude(const control::JobStatus& status);

 private:
  using Clock = std::chrono::steady_clock;
  struct Sample {
    Clock::time_point at;
    std::uint64_t steps;
  };
  std::string describe(const control::JobStatus& status);

  const bool terminal_;
  std::deque<Sample> recent_;
  std::string gist_;  // the state and reason last shown
  Clock::time_point shown_at_ = Clock::now();
  bool line_open_ = false;
};

// Waits, with progress, until the job has ended or `go_on` says no. Only `done` is success.
// `go_on` is given the reason in the job's status, if there is one.
Result<control::JobStatus> await_done(client::Client& client, JobId id,
                                      const std::function<bool(const std::string&)>& go_on);

}  // namespace tidewright::cli

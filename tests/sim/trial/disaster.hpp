// What "healthy" promises, tried out. In a copy of the world every machine loses power, and all of etcd and
// some drives are destroyed. The shipped nodes start on what is left, and must give back every job.
#pragma once

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

class Disaster {
 public:
  // Keeps what the drives hold now. Jobs that ask for more copies than there are `victims` must survive.
  Disaster(const Stage& stage, const control::ClusterStatus& status, const std::set<std::size_t>& victims);

  // Not from a user's script.
  void play_out(const Scenario& scenario, Dice dice, bool show_logs, Findings& findings) const;

 private:
  Duration struck_at_;
  std::set<std::size_t> victims_;
  std::vector<std::optional<Drive::Files>> drives_;  // of the nodes that were running
  std::vector<control::JobStatus> jobs_;             // as they were shown
  std::map<JobId, control::JobState> recorded_;      // which may be later
};

}  // namespace tidewright::sim

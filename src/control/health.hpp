// Whether a cluster needs a person's attention, by what it says of itself.
#pragma once

#include "control/status.hpp"

namespace tidewright::control {

// How the cluster's warning begins that names the jobs which it knows of, but cannot list.
inline constexpr std::string_view lost_jobs_warning = "etcd has lost a job that no living node can give back";

// Why the list may lack a job, or have one that is deleted. Empty only if it is confirmed and whole.
std::string doubt_about_jobs(const ClusterStatus& cluster);

struct Health {
  std::optional<Shortage> shortage;   // of all jobs; nothing unless every one's copies have been counted
  std::vector<std::string> warnings;  // besides the cluster's `trouble`
  bool is_healthy = false;            // there is neither

  static Health of(const ClusterStatus& cluster);
};

}  // namespace tidewright::control

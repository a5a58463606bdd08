// A status as JSON, as tables for people, and as Prometheus metrics. docs/status.md lists the keys.
#pragma once

#include "control/status.hpp"

namespace tidewright::cli {

std::string as_json(const control::JobStatus& job);
std::string as_json(const control::ClusterStatus& cluster);
std::string as_text(const control::JobStatus& job);
std::string as_text(const control::ClusterStatus& cluster);
// How the finished trajectories ended: "960 reached_end (96%), 40 missing_data (4%)".
std::string endings_text(const control::JobStatus& job);
std::string as_metrics(const control::ClusterStatus& cluster);

}  // namespace tidewright::cli

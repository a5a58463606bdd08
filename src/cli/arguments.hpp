// Arguments that several commands share.
#pragma once

#include <CLI/CLI.hpp>

#include "client/client.hpp"

namespace tidewright::cli {

// --cluster FILE, or else TIDEWRIGHT_CLUSTER.
void add_cluster_option(CLI::App& command, std::string& cluster_file);
// Bad input if neither was given.
Result<std::unique_ptr<client::Client>> open_client(const std::string& cluster_file);
Result<JobId> job_id_in(const std::string& text);
// "A:B" is trajectories A to B-1, and an empty text is all of them.
Result<job::TrajectoryRange> range_in(const std::string& text, const job::Job& job);

// JOB.toml and --set.
void add_job_options(CLI::App& command, std::string& job_file, std::vector<std::string>& settings);
// Reads and checks the job, and compiles its physics. It still lacks a plan.
Result<job::Submission> prepare_job(const std::string& job_file, const std::vector<std::string>& settings);

}  // namespace tidewright::cli

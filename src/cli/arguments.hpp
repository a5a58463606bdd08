// Arguments that several commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "client/client.hpp"
#include "job/track.hpp"

namespace tidewright::cli {

// --cluster FILE, or else TIDEWRIGHT_CLUSTER.
void add_cluster_option(CLI::App& command, std::string& cluster_file);
// The same, for a command that needs a cluster only if particles.from names a job.
void add_earlier_cluster_option(CLI::App& command, std::string& cluster_file);
// Bad input if neither was given.
Result<std::unique_ptr<client::Client>> open_client(const std::string& cluster_file);
// It connects only if it is asked for a job.
job::JobReader reader_of(const std::string& cluster_file);
Result<JobId> job_id_in(const std::string& text);
// "A:B" is trajectories A to B-1, and an empty text is all of them.
Result<job::TrajectoryRange> range_in(const std::string& text, const job::Job& job);

// Makes all of a command's options refuse an empty value, and read whole numbers as decimal.
void read_values_as_typed(CLI::App& command);

// Of a command that has been parsed: its --output may not be a URL, or a file that another argument names.
Result<> check_output_is_no_argument(const CLI::App& command);
void add_overwrite_option(CLI::App& command, bool& overwrite);

// JOB.toml and --set.
void add_job_options(CLI::App& command, std::string& job_file, std::vector<std::string>& settings);

void add_memory_option(CLI::App& command, const char* name, auto& bytes, const char* description) {
  const auto sensible = [](const std::string& text) {
    const std::uint64_t size = std::strtoull(text.c_str(), nullptr, 10);
    if (size > 65536 * GiB) return "that is more than any machine has; give a size such as 64MiB";
    return size >= 64 * KiB ? "" : "that is too little; give a unit, as in 64MiB";
  };
  command.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(true).description(""))
      ->check(sensible)
      ->type_name("SIZE");
}

void add_trust_option(CLI::App& command);

// --threads, --field-memory, --particle-memory and --cache-disk.
void add_resource_options(CLI::App& command, auto& settings, const char* threads_description) {
  command.add_option("--threads", settings.threads, threads_description)->check(CLI::Range(1, 1024));
  add_memory_option(command, "--field-memory", settings.field_memory_bytes,
                    "A node's cache of the field (default: by the machine)");
  add_memory_option(command, "--particle-memory", settings.particle_memory_bytes,
                    "A node's room for particles and their results (default: by the machine)");
  // Later jobs on the same wind need not read it again: in one run on 16 nodes, from a source of 50 MB/s, a
  // second job took 1.4 s and the first 24.2. Off, since it takes room on the disk that holds the results,
  // and a single job gains nothing. Turn it on for several jobs on wind from a slow source. See
  // journal/stores-and-the-disk-cache.md.
  command
      .add_option("--cache-disk", settings.cache_disk_bytes,
                  "A node's room on its own disk for wind that it has read, for later jobs (default 0)")
      ->transform(CLI::AsSizeValue(true).description(""))
      ->check([](const std::string& text) {  // -1 wraps round, and TOML's integers are signed
        return std::strtoull(text.c_str(), nullptr, 10) > INT64_MAX
                   ? "that is more than any disk has; give a size such as 20GiB, or 0"
                   : "";
      })
      ->type_name("SIZE");
}

}  // namespace tidewright::cli

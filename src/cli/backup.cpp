#include "backup/backup.hpp"

#include <fmt/format.h>

#include "cli/amounts.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string cluster_file, place;
  std::vector<std::string> jobs;
};

// A line for each job. The Python package reads its first word, and its last if the id has changed.
Result<> copy_jobs(const Options& options, decltype(backup::back_up)* copy, const char* verb) {
  const Result<backup::Place> place = backup::Place::named(options.place);
  TW_TRY(place);
  std::set<JobId> jobs;
  for (const std::string& text : options.jobs)
    TW_TRY(job_id_in(text).map([&](JobId id) { jobs.insert(id); }));
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  return copy(**client, *place, jobs, [&](const backup::Copied& job) {
    fmt::print(
        "{} {:?}: {}{}\n", control::job_id_text(job.id), job.name,
        job.bytes ? fmt::format("{} {}", verb, bytes_text(static_cast<double>(*job.bytes))) : "already there",
        job.id_in_cluster == job.id ? "" : " as " + control::job_id_text(job.id_in_cluster));
    std::fflush(stdout);
  });
}

std::shared_ptr<Options> add_options(CLI::App& command, const char* place, const char* jobs) {
  const auto options = std::make_shared<Options>();
  command.add_option("PLACE", options->place, place)->required();
  command.add_option("JOB", options->jobs, jobs);
  add_cluster_option(command, options->cluster_file);
  return options;
}

}  // namespace

void add_backup(CLI::App& app, Action& action) {
  CLI::App& command =
      *app.add_subcommand("backup", "Copy done jobs to a folder or a bucket, as far as it lacks them");
  const auto options =
      add_options(command, "A folder, or a URL of s3:// or gs://", "Only these (default: all that are done)");
  when_chosen(command, action, [options] { return copy_jobs(*options, backup::back_up, "copied"); });
}

void add_restore(CLI::App& app, Action& action) {
  CLI::App& command = *app.add_subcommand("restore", "Bring the jobs of a back-up into a running cluster");
  const auto options = add_options(command, "Where `backup` wrote, or a folder with copies of data folders",
                                   "Only these (default: all that it has)");
  when_chosen(command, action, [options] { return copy_jobs(*options, backup::restore, "restored"); });
}

}  // namespace tidewright::cli

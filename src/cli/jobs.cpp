// submit, wait, cancel and delete.
#include <fmt/format.h>
#include <xxhash.h>

#include "base/wire.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/earlier_ends.hpp"
#include "cli/progress.hpp"
#include "client/wind_copies.hpp"
#include "physics/prepare.hpp"
#include "platform/real/files.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string cluster_file, job_file, id, ids_folder, ends_folder;
  std::vector<std::string> settings;
  std::optional<double> timeout_s;
  std::optional<int> priority;
  std::optional<std::string> key;
};

// Of all that decides a job's results: its file, its physics, its seeds and the pins of its wind.
std::string fingerprint_of(const job::Submission& submission) {
  job::Job job = submission.job;
  job.inputs.clear();         // a file that a parameter names may come and go
  job.physics.path.clear();   // the Python package writes it to a new folder each time
  job.physics.trial.clear();  // whether there is one depends on the machine's speed
  for (field::File& file : job.field.files.files) {
    file.object.sighting.reset();  // it has the present time
    for (platform::Object& part : file.joined) part.sighting.reset();
  }
  std::uint64_t hash = 0;
  const auto add = [&](const Bytes& bytes) { hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash); };
  add(wire::encode(job));
  constexpr std::uint64_t rows_at_once = 1024;
  const std::uint64_t rows = job.seeding.listed ? job.seed_rows() : 0;
  for (std::uint64_t first = 0; first < rows; first += rows_at_once)
    add(wire::encode(submission.rows_of({first, std::min(first + rows_at_once, rows)})));
  return fmt::format("{:016x}", hash);
}

Result<job::Submission> prepare(const Options& options) {
  job::JobReader read_job = reader_of(options.cluster_file);
  if (!options.ends_folder.empty()) read_job = keeping_ends(read_job, options.ends_folder);
  return physics::read_and_prepare(options.job_file, options.settings, read_job);
}

Result<> submit(Options options) {
  constexpr std::size_t key_bytes_max = 256;
  if (options.key && (options.key->empty() || options.key->size() > key_bytes_max))
    return bad_input(fmt::format("--key: give a text of 1 to {} bytes", key_bytes_max));
  if (options.priority) options.settings.push_back(fmt::format("priority={}", *options.priority));
  auto submission = prepare(options);
  TW_TRY(submission);
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const JobId drawn = (*client)->connection().random();
  if (!options.ids_folder.empty()) {
    TW_TRY(platform::write_private(std::filesystem::path(options.ids_folder) / fingerprint_of(*submission),
                                   control::job_id_text(drawn) + "\n"));
  }
  std::optional<control::JobKey> key;
  if (options.key) key = {*options.key, fingerprint_of(*submission)};
  // After the fingerprint, which must not depend on the cluster.
  TW_TRY(client::pin_for_cluster(**client, submission->job.field.files));
  const Result<JobId> id = (*client)->submit(std::move(*submission), drawn, key);
  TW_TRY(id);
  fmt::print("{}\n", control::job_id_text(*id));
  return {};
}

Result<> print_fingerprint(const Options& options) {
  const auto submission = prepare(options);
  TW_TRY(submission);
  fmt::print("{}\n", fingerprint_of(*submission));
  return {};
}

using JobAction = std::function<Result<>(client::Client&, JobId, const Options&)>;

// A command that takes a job's id.
std::pair<CLI::App&, Options&> add_job_command(CLI::App& app, Action& action, const char* name,
                                               const char* summary, JobAction act) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(name, summary);
  command.add_option("ID", options->id, "The job")->required();
  add_cluster_option(command, options->cluster_file);
  when_chosen(command, action, [options, act]() -> Result<> {
    const Result<JobId> id = job_id_in(options->id);
    TW_TRY(id);
    const auto client = open_client(options->cluster_file);
    TW_TRY(client);
    return act(**client, *id, *options);
  });
  return {command, *options};
}

Result<> wait(client::Client& client, JobId id, const Options& options) {
  // However short the timeout, there is time for one answer.
  constexpr double timeout_s_min = 0.5;
  const auto began = std::chrono::steady_clock::now();
  TW_TRY(await_done(client, id, [&](const std::string&) {
    return !options.timeout_s || platform::seconds(std::chrono::steady_clock::now() - began) <
                                     std::max(*options.timeout_s, timeout_s_min);
  }));
  return {};
}

}  // namespace

void add_submit(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("submit", "Check a job, make it durable, and print its id");
  add_job_options(command, options->job_file, options->settings);
  add_cluster_option(command, options->cluster_file);
  command
      .add_option("--priority", options->priority,
                  "From -100 to 100: a higher one starts at once, with most of the cores (default 0)")
      ->type_name("N");
  command
      .add_option("--key", options->key,
                  "Makes it safe to repeat: if a job has this key, print that one's id")
      ->type_name("TEXT");
  command.footer(
      "Examples:\n"
      "  ID=$(tidewright submit gyre.toml --cluster lab/cluster.toml)\n"
      "  ID=$(tidewright submit co2.toml --set particles.count=1000 --set 'time.step=\"1min\"')");
  command
      .add_option("--note-id-in", options->ids_folder,
                  "For trace.sbatch: first write the id in this folder, under the job's fingerprint")
      ->group("");
  command.add_option("--keep-ends", options->ends_folder, "For trace.sbatch: as for `fingerprint`")
      ->group("");
  when_chosen(command, action, [options] { return submit(*options); });
}

void add_fingerprint(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("fingerprint", "How trace.sbatch tells whether it has submitted a job before")
           ->group("");
  add_job_options(command, options->job_file, options->settings);
  add_cluster_option(command, options->cluster_file);
  command.add_option("--keep-ends", options->ends_folder,
                     "A folder for the ends of the job that `from` names");
  when_chosen(command, action, [options] { return print_fingerprint(*options); });
}

void add_wait(CLI::App& app, Action& action) {
  auto [command, options] =
      add_job_command(app, action, "wait", "Show a job's progress until it is done", wait);
  command.add_option("--timeout", options.timeout_s, "Give up after this long; the job carries on")
      ->type_name("SECONDS")
      ->check(CLI::NonNegativeNumber.description(""));
  command.footer(
      "Exits 0 only when the job is done. It waits through pauses, repairs and restarts of the cluster.\n\n"
      "Example:\n"
      "  tidewright wait $ID --timeout 3600 && tidewright export $ID -o co2.nc");
}

void add_cancel(CLI::App& app, Action& action) {
  add_job_command(app, action, "cancel", "Stop a job, and keep what it has stored so far",
                  [](client::Client& client, JobId id, const Options&) { return client.cancel(id); })
      .first.footer("Example:\n  tidewright cancel $ID && tidewright export $ID -o so_far.nc --partial");
}

void add_delete(CLI::App& app, Action& action) {
  add_job_command(app, action, "delete", "Stop a job if need be, forget it, and free its storage",
                  [](client::Client& client, JobId id, const Options&) { return client.erase(id); })
      .first.footer(
          "Nodes that are away erase their part when they return.\n\nExample:\n  tidewright delete $ID");
}

}  // namespace tidewright::cli

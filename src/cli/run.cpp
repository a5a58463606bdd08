// run: a job from start to finish on a cluster of its own, which leaves nothing behind.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/grid_options.hpp"
#include "cli/progress.hpp"
#include "cli/side_grids.hpp"
#include "client/results.hpp"
#include "client/wind_copies.hpp"
#include "deploy/local_cluster.hpp"
#include "deploy/process.hpp"
#include "export/export.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/prepare.hpp"

namespace tidewright::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string job_file, earlier_cluster_file, out;
  std::vector<std::string> settings, quantities;
  bool overwrite = false;
  deploy::LocalOptions cluster;
  exports::GridRequest grid;
};

volatile std::sig_atomic_t interrupted = 0;

// The first signal asks for a tidy end. A second of its kind is fatal, and leaves the rest to the janitor.
void catch_interruptions() {
  struct sigaction action {};
  action.sa_handler = [](int) { interrupted = 1; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before {};
    sigaction(signal, nullptr, &before);
    // As `nohup` has it. SIGINT is caught in any case, since a script's `&` ignores it unasked.
    if (signal != SIGHUP || before.sa_handler != SIG_IGN) sigaction(signal, &action, nullptr);
  }
}

// A child that stops the cluster and removes its folder once a pipe closes, which it does however
// this process ends.
class Janitor {
 public:
  static Result<std::unique_ptr<Janitor>> hire(const fs::path& folder) {
    int ends[2];
    const pid_t child = pipe2(ends, O_CLOEXEC) == 0 ? fork() : -1;
    if (child < 0) return failure(fmt::format("cannot start a process: {}", std::strerror(errno)));
    if (child == 0) {
      close(ends[1]);
      serve(ends[0], folder);
    }
    close(ends[0]);
    return std::make_unique<Janitor>(child, ends[1], folder);
  }

  Janitor(pid_t child, int pipe, fs::path folder) : child_(child), pipe_(pipe), folder_(std::move(folder)) {}
  Janitor(const Janitor&) = delete;
  ~Janitor() {
    close(pipe_);
    if (int status = 0; waitpid(child_, &status, 0) == child_ && WIFSIGNALED(status)) clean_up(folder_);
  }

 private:
  [[noreturn]] static void serve(int pipe, const fs::path& folder) {
    setsid();  // out of reach of Ctrl-C
    // And of signals that are sent by name, or to a whole control group.
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, SIG_IGN);
    for (char ignored = 0; read(pipe, &ignored, 1) != 0;) {
    }
    clean_up(folder);
    _exit(0);
  }

  static void clean_up(const fs::path& folder) {
    std::error_code error;
    if (fs::exists(deploy::cluster_file_in(folder), error)) {
      const Result<> stopped = deploy::down(folder);
      if (!stopped) fmt::print(stderr, "tidewright: {}\n", stopped.error().message);
    }
    fs::remove_all(folder, error);
  }

  pid_t child_;
  int pipe_;
  fs::path folder_;
};

Result<> export_trajectories(const client::Results& results, const Options& options) {
  const control::JobStatus& status = results.status();
  const job::TrackSource source = [&](job::TrajectoryRange range, const job::TrackSink& sink) {
    return results.source()(range, [&](std::span<const job::Track> tracks) {
      return interrupted == 0 ? sink(tracks) : Result<>(failure("interrupted"));
    });
  };
  const Result<job::Digest> digest = exports::write(results.job(), source,
                                                    {.out = options.out,
                                                     .range = {0, status.trajectories},
                                                     .digest = status.digest,
                                                     .overwrite = options.overwrite});
  TW_TRY(digest);
  fmt::print(stderr, "wrote {} trajectories to {}\ndigest {}\n", status.trajectories, options.out,
             digest->hex());
  return {};
}

Result<> trace_and_export(const fs::path& folder, job::Submission submission, const Options& options,
                          const std::vector<exports::GridRequest>& grids) {
  const auto client = client::Client::open(deploy::cluster_file_in(folder));
  TW_TRY(client);
  TW_TRY(client::pin_for_cluster(**client, submission.job.field.files));
  const Result<JobId> id = (*client)->submit(std::move(submission));
  TW_TRY(id);
  std::optional<std::string> hopeless;  // all its nodes have the same limits, and no other will come
  const auto status = await_done(**client, *id, [&](const std::string& reason) {
    if (reason.find(physics::under_a_limit) != reason.npos) hopeless = reason;
    return interrupted == 0 && !hopeless;
  });
  if (!status && hopeless) return failure(*hopeless);
  TW_TRY(status);

  const auto results = client::Results::open(**client, *id);
  TW_TRY(results);
  // The cluster is about to go, so one output that fails costs no other.
  Result<> outcome = options.grid.grid.empty() ? export_trajectories(*results, options)
                                               : export_grid(*results, options.grid);
  for (const exports::GridRequest& grid : grids) {
    if (interrupted != 0) return failure("interrupted");
    const Result<job::Digest> written = exports::write_grid(
        results->job(), results->source(), [&](sums::Sheet sheet) { return results->sheet(sheet); }, grid);
    if (written) {
      fmt::print(stderr, "wrote the grid {} to {}\n", grid.grid, grid.out.string());
    } else {
      fmt::print(stderr, "tidewright: the grid {}: {}\n", grid.grid, written.error().message);
      if (outcome) outcome = failure(fmt::format("the grid {} was not written", grid.grid));
    }
  }
  return outcome;
}

Result<> run(Options options) {
  TW_TRY(exports::check_destination(options.out));
  auto submission =
      physics::read_and_prepare(options.job_file, options.settings, reader_of(options.earlier_cluster_file));
  TW_TRY(submission);
  TW_TRY(exports::check_destination(options.out, submission->job, options.overwrite));
  options.grid.out = options.out;
  options.grid.overwrite = options.overwrite;
  if (!options.grid.grid.empty()) TW_TRY(exports::check(submission->job, options.grid));
  const auto grids = side_grids(submission->job, options.grid, options.quantities);
  TW_TRY(grids);
  if (!options.cluster.nodes) {
    options.cluster.nodes =
        std::clamp<std::uint32_t>(deploy::usable_cores() / options.cluster.threads.value_or(1), 2, 32);
  }

  std::error_code error;
  std::string folder = fs::temp_directory_path(error) / "tidewright-XXXXXX";
  if (error || mkdtemp(folder.data()) == nullptr) {
    return failure(
        "cannot make a temporary folder: set TMPDIR to one with room for two copies of the results");
  }
  const auto janitor = Janitor::hire(folder);
  TW_TRY(janitor);
  catch_interruptions();
  Result<> outcome = deploy::up(folder, options.cluster);
  if (outcome) outcome = trace_and_export(folder, std::move(*submission), options, *grids);
  if (outcome || interrupted == 0) return outcome;
  return failure(grids->empty() ? "interrupted; nothing was written" : "interrupted; not all was written");
}

}  // namespace

void add_run(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("run", "Trace a job on a local cluster of its own, and export it");
  add_job_options(command, options->job_file, options->settings);
  add_earlier_cluster_option(command, options->earlier_cluster_file);
  command.add_option("-o,--output", options->out, "OUT.nc or OUT.zarr")->required();
  add_overwrite_option(command, options->overwrite);
  add_grid_options(command, options->grid);
  command
      .add_option("--grid-as", options->quantities, "What to make of another grid's sums; may be repeated")
      ->type_name("NAME=QUANTITY[,MOLAR_MASS]")
      ->allow_extra_args(false);
  command.add_option("--nodes", options->cluster.nodes, "How many: at least 2");
  add_resource_options(command, options->cluster,
                       "Stepping threads in each node (default: its share of the cores)");
  add_trust_option(command);
  command.footer(
      "Without --nodes there is one for each core. Their data goes in a folder under TMPDIR, which is "
      "removed.\nEvery other grid of the job is written beside the output, as OUT.grid-NAME.nc,\nand every "
      "sample as OUT.sample-NAME.nc.\n\n"
      "Example:\n"
      "  tidewright run gyre.toml --nodes 4 --set particles.count=10000 -o gyre.nc");
  when_chosen(command, action, [options] { return run(*options); });
}

}  // namespace tidewright::cli

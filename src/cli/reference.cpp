#include "physics/reference.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>

#include "base/threads.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/grid_options.hpp"
#include "deploy/process.hpp"
#include "export/csv.hpp"
#include "export/export.hpp"
#include "physics/compile/forms.hpp"
#include "physics/prepare.hpp"
#include "platform/real/files.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string job_file, earlier_cluster_file, ids, out;
  std::vector<std::string> settings;
  bool fast = false, progress = false, converses = false, pipes_records = false, overwrite = false;
  unsigned threads = 1;
  exports::GridRequest grid;
};

// Prints the share that is done, a few times a second. If nobody reads that any more, the run ends.
void report(const std::stop_token& stop, const std::atomic<std::uint64_t>& done, double whole) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::condition_variable_any timer; !stop.stop_requested();) {
    if (std::printf("%.4f\n", static_cast<double>(done) / whole) < 0 || std::fflush(stdout) != 0)
      kill(getpid(), SIGTERM);
    timer.wait_for(lock, stop, std::chrono::milliseconds(200), [] { return false; });
  }
}

Result<job::Digest> write_grid(const job::Job& job, const job::TrackSource& source, sums::SharedTable& table,
                               const Options& options) {
  exports::GridRequest request = options.grid;
  request.out = options.out;
  request.overwrite = options.overwrite;
  // The sums are made as the tracks are read.
  const auto sheets = [&](sums::Sheet sheet) { return table.within(sums::Cells(job).range_of(sheet)); };
  return exports::write_grid(job, source, sheets, request);
}

Result<> reference(const Options& options) {
  platform::allow_many_descriptors();  // each thread's worker takes a few
  Result<job::Submission> submission =
      physics::read_and_prepare(options.job_file, options.settings, reader_of(options.earlier_cluster_file),
                                physics::Confinement::none, options.converses);
  TW_TRY(submission);
  const job::Job job = submission->job;
  if (const std::string_view remark = physics::remark_in(job.physics.library);
      options.fast && !options.progress && !remark.empty())
    fmt::print(stderr, "the step is not vectorised, since {}\n", remark);
  const Result<job::TrajectoryRange> range = range_in(options.ids, job);
  TW_TRY(range);
  sums::SharedTable sums;
  const bool is_grid = !options.grid.grid.empty();
  std::atomic<std::uint64_t> done = 0;
  if (options.pipes_records) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, MiB);
  std::jthread reporter;
  if (options.progress)
    reporter = try_thread([&](const std::stop_token& stop) {
      report(stop, done, static_cast<double>(range->size()) * job.timeline.steps);
    });
  const Result<job::TrackSource> source = physics::reference(
      std::move(*submission), options.fast ? physics::Pace::fast : physics::Pace::plain,
      is_grid ? &sums : nullptr, {options.threads > 0 ? options.threads : deploy::usable_cores(), &done});
  TW_TRY(source);
  const Result<job::Digest> digest =
      is_grid               ? write_grid(job, *source, sums, options)
      : options.out.empty() ? exports::print_and_digest_csv(job, *source, *range, stdout)
                            : exports::write(job, *source,
                                             {.out = options.out,
                                              .range = *range,
                                              .record_pipe = options.pipes_records ? stdout : nullptr,
                                              .overwrite = options.overwrite});
  TW_TRY(digest);
  fmt::print(stderr, "digest {}\n", digest->hex());
  return {};
}

}  // namespace

void add_reference(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("reference", "Trace a job on this machine alone, to the cluster's bits");
  add_job_options(command, options->job_file, options->settings);
  add_earlier_cluster_option(command, options->earlier_cluster_file);
  command.add_option("--ids", options->ids, "Only trajectories A to B-1")->type_name("A:B");
  CLI::Option* out =
      command.add_option("-o,--output", options->out, "OUT.nc or OUT.zarr; without it, CSV is printed");
  add_overwrite_option(command, options->overwrite);
  // A step costs about 23 ns and not 500. Off, since it uses the nodes' batches and kernels, which the
  // reference is there to judge. Turn it on to get results on one machine, and not to check a cluster's. See
  // journal/physics-is-a-guest.md.
  CLI::Option* fast = command.add_flag("--fast", options->fast,
                                       "Step in batches, as the nodes do, and not one particle at a time");
  command.add_option("--threads", options->threads, "How many step; 0 is one for each core")
      ->check(CLI::Range(0, 4096))
      ->capture_default_str();
  // These two are for the Python package, and off since they take over standard output. It turns on the first
  // for its progress bar and so that the run ends with it (journal/one-call-and-one-install.md), and the
  // second for `debug`, in which Python itself takes each step (journal/python-physics.md). No gain was
  // measured.
  command.add_flag("--progress", options->progress)->needs(out)->group("");
  command.add_flag("--converse", options->converses)
      ->needs(out)
      ->excludes(fast, "--threads", "--progress")
      ->group("");
  // The package's too, for results that it keeps in memory. It saves a tenth of a large call, and is off
  // since the file then lacks its records. See journal/fresh-memory.md.
  command.add_flag("--pipe-records", options->pipes_records)->needs("--progress")->group("");
  add_grid_options(command, options->grid)->needs("-o")->excludes("--ids");
  command.footer("Example:\n  tidewright reference job.toml --ids 0:10 --set time.end=2");
  when_chosen(command, action, [options] { return reference(*options); });
}

}  // namespace tidewright::cli

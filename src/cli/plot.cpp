// `plot` checks its arguments, and then becomes python/tidewright/plot_command.py, which has matplotlib.
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/c_strings.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "client/results.hpp"
#include "export/draft.hpp"
#include "job/toml_text.hpp"
#include "physics/program/python.hpp"

namespace tidewright::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

struct Options {
  std::string cluster_file, subject, png;
  std::uint32_t count = 500;
  bool load = false, overwrite = false;
  std::string time = "-", layer = "-";
  std::vector<double> zoom;
};

// Returns only if it fails.
Result<> become_python(const Words& arguments) {
  Result<Words> words = physics::program::python_command(
      "tidewright.plot_command", "matplotlib netCDF4 shapefile tomli_w tqdm xarray zarr");
  TW_TRY(words);
  words->insert(words->end(), arguments.begin(), arguments.end());
  ::execvp(words->front().c_str(), c_strings(*words).data());
  return failure(fmt::format("cannot run {}: {}", words->front(), std::strerror(errno)));
}

Result<> put_on_standard_input(const std::string& text) {
  const int file = ::memfd_create("input", 0);
  if (file < 0 || ::pwrite(file, text.data(), text.size(), 0) != std::ssize(text) ||
      ::dup2(file, STDIN_FILENO) < 0) {
    return failure(fmt::format("cannot hand over to Python: {}", std::strerror(errno)));
  }
  return {};
}

// As JSON. With a job's id, only the samples from while it ran.
Result<std::string> load_history(const Options& options) {
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  Result<control::LoadHistory> history = (*client)->load_history();
  TW_TRY(history);
  if (!options.subject.empty()) {
    const auto status = job_id_in(options.subject).and_then([&](JobId id) { return (*client)->status(id); });
    TW_TRY(status);
    constexpr double last_sample_s = 1;  // it ends after the job does
    std::erase_if(history->samples, [&](const control::LoadHistory::Sample& sample) {
      const double since_s = sample.at - status->submitted_at;
      return since_s < 0 || since_s > status->elapsed_s + last_sample_s;
    });
  }
  if (history->samples.empty()) {
    return failure(
        "no load is on record: the coordinator keeps only its latest samples, taken while jobs run");
  }
  nlohmann::json json;
  for (const control::LoadHistory::Sample& sample : history->samples) {
    json["at"].push_back(sample.at);
    json["stepping"].push_back(sample.stepping);
  }
  return json.dump();
}

// An export does not name its job's inputs, and a picture may be one, such as a mask. So only a picture with
// the mark of plot_command.py is replaced unasked.
Result<> check_may_replace(const Options& options) {
  if (options.overwrite || !exports::holds_anything(options.png)) return {};
  std::error_code ignored;
  if (fs::is_regular_file(options.png, ignored) &&
      job::read_text(options.png, 256 * MiB).value_or("").find("Drawn by tidewright plot") !=
          std::string::npos)
    return {};
  return bad_input(
      fmt::format("-o {}: it exists, and `plot` did not draw it, so it may be a job's own input; give "
                  "--overwrite to replace it, or choose another name",
                  options.png));
}

Result<> check_is_no_input(const Options& options) {
  const std::optional<JobId> id = control::parse_job_id(options.subject);
  if (std::error_code ignored;
      !id || fs::exists(options.subject, ignored) || !fs::exists(options.png, ignored))
    return {};
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const auto results = client::Results::open(**client, *id);
  TW_TRY(results);
  return exports::check_is_no_input(options.png, results->job());
}

Result<> plot(const Options& options) {
  const fs::path png = options.png;
  std::error_code ignored;
  if (png.extension() != ".png" && png.extension() != ".pdf" && png.extension() != ".svg") {
    return bad_input(fmt::format("-o {}: end the name with .png, .pdf or .svg", options.png));
  }
  if (png.has_parent_path() && !fs::is_directory(png.parent_path(), ignored)) {
    return bad_input(fmt::format("-o {}: its folder does not exist; make it first", options.png));
  }
  TW_TRY(check_is_no_input(options));
  TW_TRY(check_may_replace(options));
  if (options.load) {
    TW_TRY(load_history(options).and_then(put_on_standard_input));
    return become_python({options.png, "load"});
  }
  if (options.subject.empty()) return bad_input("say what to draw: an export, a job's id, or --load");
  const std::string count = std::to_string(options.count),
                    zoom = fmt::format("{}", fmt::join(options.zoom, ","));
  if (fs::exists(options.subject, ignored))
    return become_python({options.png, "file", options.subject, count, options.time, options.layer, zoom});
  if (!control::parse_job_id(options.subject)) {
    return bad_input(
        fmt::format("'{}' is neither a file nor a job; give an export or an id", options.subject));
  }
  TW_TRY(open_client(options.cluster_file));
  return become_python({options.png, "job", options.subject, count, options.cluster_file, zoom});
}

}  // namespace

void add_plot(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("plot", "Draw trajectories, a grid, samples, or the load on each node");
  command.add_option("ID-or-OUT", options->subject, "A job, finished or not, or an export");
  command.add_option("-o,--output", options->png, "The picture: .png, .pdf or .svg")->required();
  add_overwrite_option(command, options->overwrite);
  command.add_option("--count", options->count, "How many trajectories to draw at most")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--time", options->time, "Of a grid: only this time, counted from 0")
      ->check(CLI::TypeValidator<int>());
  command.add_option("--layer", options->layer, "Of a grid: only this layer, counted from 0")
      ->check(CLI::TypeValidator<int>());
  CLI::Option* zoom =
      command.add_option("--zoom", options->zoom, "Only this part of the picture, in its axes' units")
          ->type_name("LEFT,RIGHT,BOTTOM,TOP")
          ->delimiter(',')
          ->expected(4)
          ->allow_extra_args(false);
  // Shows how evenly the nodes worked. Off, since that picture takes the place of the trajectories. Turn it
  // on to find a node that is slow or crowded. No gain was measured. journal/python-and-plots.md is about
  // `plot`, though not this switch.
  command
      .add_flag("--load", options->load, "Draw each node's load over time: during the job, or else of late")
      ->excludes(zoom);
  add_cluster_option(command, options->cluster_file);
  command.footer(
      "Examples:\n"
      "  tidewright plot gyre.nc -o gyre.png\n"
      "  tidewright plot $ID --load -o load.png");
  when_chosen(command, action, [options] { return plot(*options); });
}

}  // namespace tidewright::cli

#include "export/export.hpp"

#include <fmt/format.h>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/grid_options.hpp"
#include "cli/scan.hpp"
#include "cli/selection_options.hpp"
#include "client/mapping.hpp"
#include "job/grid_of_records.hpp"
#include "job/grids.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string cluster_file, id, out;
  SelectionOptions selection;
  std::optional<std::string> where, grid_file;
  bool partial = false, parallel = false, overwrite = false;
  exports::GridRequest grid;
};

Result<job::Digest> by_the_nodes(client::Client& client, const client::Results& results,
                                 const exports::Request& request) {
  if (client.connection().cluster().credentials.read_only) {
    return bad_input(
        "this cluster file can only read, so the nodes write nothing for it: leave out --parallel");
  }
  const Result<membership::View> view = client.view();
  TW_TRY(view);
  const auto scribes = exports::Scribes::of(client.connection(), *view, results.status().id);
  return exports::write_in_parallel(results.job(), scribes, request);
}

Result<> export_grid_of_records(const client::Results& results, const std::string& file,
                                exports::GridRequest request) {
  const Result<job::Job> job = job::with_grid_of_records(results.job(), file, request.grid);
  TW_TRY(job);
  if (job::metres_in(job->grids[0].vertical_units) > 0 &&
      (request.quantity == exports::Quantity::mixing_ratio ||
       request.quantity == exports::Quantity::footprint))
    return bad_input(
        "--as: records do not say how much air a layer of heights holds; use layers of pressure");
  request.is_of_records = true;
  const std::uint32_t first = request.only_member.value_or(0),
                      end = request.only_member ? first + 1 : job->field.members;
  return export_grid(results, request, *job, client::sheets_of_records(results, *job, first, end));
}

Result<> export_job(const Options& options) {
  TW_TRY(exports::check_destination(options.out));
  const Result<JobId> id = job_id_in(options.id);
  TW_TRY(id);
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const auto results = client::Results::open(**client, *id);
  TW_TRY(results);
  if (exports::GridRequest grid = options.grid; !grid.grid.empty()) {
    grid.out = options.out;
    grid.overwrite = options.overwrite;
    if (options.partial && !results->complete())
      return check_done(*results, true, "export").and_then([&] {
        return export_partial_grid(*results, grid).map([&] { warn_of_losses(*results); });
      });
    return options.grid_file ? export_grid_of_records(*results, *options.grid_file, grid)
                             : export_grid(*results, grid);
  }
  SelectionOptions wanted = options.selection;
  if (options.grid.only_member) wanted.members.push_back(std::to_string(*options.grid.only_member));
  Result<job::Selection> selection = selection_in(wanted, results->job());
  TW_TRY(selection);
  TW_TRY(check_done(*results, options.partial, "export"));
  TW_TRY(exports::check_destination(options.out, results->job(), options.overwrite));
  std::optional<std::string> condition;
  if (options.where) {
    TW_TRY(check_condition_spares(*options.where, options.out, options.overwrite));
    TW_TRY(keep_where(*options.where, *results, options.partial, *selection).map([&](std::string source) {
      condition = std::move(source);
    }));
    if (results->complete() && results->has_met_prefixes())
      fmt::print(
          stderr,
          "tidewright: warning: results are lost, so --where met only prefixes of some trajectories\n");
  }

  exports::Request request{.out = options.out,
                           .range = {0, selection->trajectories.size()},
                           .partial = !results->complete() || results->has_met_prefixes(),
                           .selection = &*selection,
                           .condition = condition,
                           .overwrite = options.overwrite};
  if (selection->is_all_of(results->job())) request.digest = results->status().digest;
  if (options.partial && results->complete()) {
    request.on_losses = [&](std::uint64_t prefixes) {
      fmt::print(
          stderr,
          "tidewright: warning: results are lost, so the export is partial: {} of {} trajectories are cut "
          "short or empty\n",
          prefixes, request.range.size());
    };
  }
  const job::TrackSource source = results->selected(*selection, {.survivors = options.partial});
  TW_TRY(options.parallel ? by_the_nodes(**client, *results, request)
                          : exports::write(results->job(), source, request));
  warn_of_losses(*results);
  return {};
}

}  // namespace

void add_export(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "export", "Write a job's trajectories, or one of its grids, as NetCDF, Zarr or Parquet");
  command.add_option("ID", options->id, "The job")->required();
  command
      .add_option("-o,--output", options->out, "OUT.nc, OUT.zarr or OUT.parquet, also under s3:// or gs://")
      ->required();
  add_overwrite_option(command, options->overwrite);
  std::vector<CLI::Option*> selecting = add_selection_options(command, options->selection);
  selecting.push_back(add_where_option(command, options->where));
  // Gives the prefixes of a job that is not done. Off, so that nobody takes such a file for the result. Turn
  // it on to look at a running job, or to save what a failed one stored, or what survives a loss. No gain was
  // measured. See journal/bugs/bug-promises-11-complete-dataset-with-prefixes.md.
  command.add_flag(
      "--partial", options->partial,
      "Accept a job that is unfinished or has lost results, and write its prefixes or complete time bins");
  // Takes the work off the client: for 773 MB from 8 local nodes it used 0.1 CPU seconds and not about 5, and
  // the export took 2.2 to 5.5 s and not 4.7 to 10.1. How far it scales was not measured. Off, since it needs
  // a folder that all nodes share, and a job that is done. Turn it on for a store too large for one client.
  // See journal/exports.md.
  command.add_flag("--parallel", options->parallel,
                   "Let the nodes write the Zarr store, in a shared folder or a bucket");
  CLI::Option* grid = add_grid_options(command, options->grid)->excludes("--parallel");
  command.get_option("--times-flux")->excludes("--partial");
  for (CLI::Option* option : selecting) grid->excludes(option);
  command
      .add_option("--from-records", options->grid_file,
                  "Make the grid now, as this file's [[grid]] describes it")
      ->type_name("FILE.toml")
      ->needs(grid)
      ->excludes("--partial");
  command.get_option("--member")->description("Only this member")->excludes("--members")->remove_needs(grid);
  add_cluster_option(command, options->cluster_file);
  command.footer(
      "Examples:\n"
      "  tidewright export $ID -o first.nc --ids 0:1000\n"
      "  tidewright export $ID -o noon.nc --time 2020-01-02T12:00 --variables lon,lat\n"
      "  tidewright export $ID -o /scratch/co2.zarr --parallel");
  when_chosen(command, action, [options] { return export_job(*options); });
}

}  // namespace tidewright::cli

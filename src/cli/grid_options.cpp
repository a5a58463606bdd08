#include "cli/grid_options.hpp"

#include <fmt/format.h>

#include "export/partial_grid.hpp"

namespace tidewright::cli {
namespace {

// Without their values. None at all, if no particle was lost.
job::TrackSource steps_and_endings(const client::Results& results) {
  const job::Endings& endings = results.status().endings;
  if (endings[job::index_of(job::Ending::reached_end)] + endings[job::index_of(job::Ending::stopped)] ==
      results.job().trajectories())
    return [](job::TrajectoryRange, const job::TrackSink&) { return Result<>(); };
  job::Selection selection = job::Selection::all_of(results.job());
  selection.columns.clear();
  return results.selected(std::move(selection), {});
}

}  // namespace

Result<> export_grid(const client::Results& results, const exports::GridRequest& request) {
  return export_grid(results, request, results.job(),
                     [&](sums::Sheet sheet) { return results.sheet(sheet); });
}

Result<> export_grid(const client::Results& results, const exports::GridRequest& request, const job::Job& job,
                     const sums::SheetSource& source) {
  TW_TRY(exports::check(job, request));
  if (!results.complete()) {
    return failure(fmt::format("job {} is {}, not done; a grid can be exported only once it is{}",
                               control::job_id_text(results.status().id),
                               control::name_of(results.status().state),
                               request.is_of_records || !request.flux_file.empty()
                                   ? ""
                                   : ", or with --partial for the time bins that are complete"));
  }
  const job::TrackSource tracks =
      exports::needs_records(job, request) ? results.source() : steps_and_endings(results);
  return exports::write_grid(job, tracks, source, request).map([](const job::Digest& digest) {
    fmt::print(stderr, "digest {}\n", digest.hex());
  });
}

Result<> export_partial_grid(client::Results results, exports::GridRequest request) {
  const job::Job& job = results.job();
  TW_TRY(exports::check(job, request));
  const std::uint32_t first = request.only_member.value_or(0);
  const Result<Step> steps =
      results.keep_to_stored_legs(first, request.only_member ? first + 1 : job.field.members);
  TW_TRY(steps);
  request.stored_steps = *steps;
  job::Selection selection = job::Selection::all_of(job);
  if (!exports::needs_records(job, request)) selection.columns.clear();
  return exports::write_partial_grid(
             job, results.selected(std::move(selection), {}),
             [&](sums::Sheet sheet) { return results.sheet(sheet); }, request)
      .map([](const job::Digest& digest) { fmt::print(stderr, "digest {}\n", digest.hex()); });
}

const std::map<std::string, exports::Quantity>& quantities_by_name() {
  using enum exports::Quantity;
  static const std::map<std::string, exports::Quantity> quantities = {{"sum", sum},
                                                                      {"concentration", concentration},
                                                                      {"mixing-ratio", mixing_ratio},
                                                                      {"footprint", footprint},
                                                                      {"deposition", deposition}};
  return quantities;
}

CLI::Option* add_grid_options(CLI::App& command, exports::GridRequest& request) {
  CLI::Option* grid = command
                          .add_option("--grid,--sample", request.grid,
                                      "Write this [[grid]] or [[sample]], and no trajectories")
                          ->type_name("NAME");
  command
      .add_option_function<std::string>(
          "--as", [&](const std::string& name) { request.quantity = quantities_by_name().at(name); },
          "What to make of the grid's sums")
      ->check(CLI::IsMember(quantities_by_name()))
      ->needs(grid);
  command
      .add_option("--exceeds", request.exceeds,
                  "Add the share of members over this limit, in the grid's units")
      ->needs(grid);
  command.add_option("--molar-mass", request.molar_mass, "In g/mol, for a mixing ratio in ppm")
      ->check([](const std::string& text) {
        const double grams = std::strtod(text.c_str(), nullptr);
        return grams > 0 && grams < 1e9 ? "" : "give the g/mol as a number above 0, such as 44.01";
      })
      ->needs(grid);
  command
      .add_option_function<std::string>(
          "--weight-is",
          [&](const std::string& kind) {
            request.weight_is =
                kind == "factor" ? job::Grid::WeightKind::factor : job::Grid::WeightKind::amount;
          },
          "What a footprint's weight is, in place of the grid's weight_is")
      ->check(CLI::IsMember({"factor", "amount"}))
      ->needs(grid);
  command
      .add_option_function<std::string>(
          "--class-is",
          [&](const std::string& kind) {
            request.class_is = kind == "part" ? job::Grid::ClassKind::part : job::Grid::ClassKind::receptor;
          },
          "What each of a footprint's classes is, in place of the grid's class_is")
      ->check(CLI::IsMember({"receptor", "part"}))
      ->needs(grid);
  command
      .add_option("--times-flux", request.flux_file, "Multiply a footprint by this file's [flux.NAME] maps")
      ->type_name("FILE.toml")
      ->needs(grid);
  command.add_option("--member", request.only_member, "Only this member of the grid")->needs(grid);
  command.add_option("--class", request.only_class, "Only this class of the grid")->needs(grid);
  // Makes the file smaller by all the members' own grids; by how much was not measured. Off, since an export
  // leaves out nothing unasked. Turn it on for a large ensemble whose mean and spread will do. No journal
  // entry is about it; grids are in journal/sums-in-any-order.md.
  command.add_flag("--summary", request.summary, "Only the grid's mean and spread over the members")
      ->needs(grid);
  return grid;
}

}  // namespace tidewright::cli

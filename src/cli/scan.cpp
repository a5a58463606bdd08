#include "cli/scan.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/seal.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/selection_options.hpp"
#include "export/csv.hpp"
#include "export/draft.hpp"
#include "export/export.hpp"
#include "export/layout.hpp"
#include "physics/program/program.hpp"
#include "physics/program/python.hpp"

namespace tidewright::cli {
namespace {

using store::query::Condition;

struct Options {
  std::string cluster_file, id, condition, out;
  SelectionOptions selection;
  bool partial = false, overwrite = false;
};

struct Compiled {
  Condition condition;
  std::string source;
};

// python/tidewright/language/conditions.py writes the program, and the package hands one over as a .json
// file.
Result<Compiled> compiled(const std::string& given, const client::Results& results) {
  const job::Job& job = results.job();
  const exports::Layout layout(job, {});
  const auto variables = std::span(layout.variables).subspan(exports::Layout::first_column);
  nlohmann::json are_whole = nlohmann::json::object();
  for (const exports::Variable& variable : variables)
    are_whole[variable.name] = variable.type >= exports::Type::i64;
  const Result<std::string> text =
      given.ends_with(".json")
          ? (std::ostringstream() << std::ifstream(given).rdbuf()).str()
          : physics::program::compiled_by("tidewright.language.condition_command", given, are_whole.dump());
  if (!text)
    return tl::unexpected(Error{text.error().kind, "the condition is refused: " + text.error().message});
  if (const std::size_t most =
          results.can_only_read() ? Condition::readers_program_bytes_max : Condition::program_bytes_max;
      text->size() > most) {
    return bad_input(
        fmt::format("the condition compiles to {} KiB, and this cluster file may send {}; use smaller "
                    "tables or a shorter history",
                    divide_up(text->size(), KiB), most / KiB));
  }
  const Result<physics::program::Program> program = physics::program::check(*text);
  TW_TRY(program);
  Condition condition{
      .program = *text, .start = job.timeline.start, .dt = job.timeline.dt, .particles = job.seeding.count};
  for (const std::string& keyword : program->keywords) {
    if (!keyword.starts_with('=')) break;
    const auto variable = std::ranges::find(variables, keyword.substr(1), &exports::Variable::name);
    if (variable == variables.end()) return bad_input("the condition was compiled for another job");
    condition.inputs.push_back(store::query::Place::of(job, variable - variables.begin()));
  }
  condition.state_words = program->keywords.size() - condition.inputs.size();
  return Compiled{std::move(condition), program->source};
}

// An export must know its size, so the matches wait in a file beside it until all have been found.
Result<> write_matches(const client::Results& results, const job::TrackSource& matches,
                       job::Selection selection, exports::Request request) {
  const auto scratch = exports::Draft::begin(request.out);
  TW_TRY(scratch);
  std::fstream spool((*scratch)->content(),
                     std::ios::in | std::ios::out | std::ios::trunc | std::ios::binary);
  const auto cannot_spool =
      failure(fmt::format("cannot keep the matches beside {}; is the disk full?", request.out.string()));
  std::vector<job::TrajectoryRange> found;
  std::vector<std::size_t> sizes;
  TW_TRY(matches({0, selection.trajectories.size()}, [&](std::span<const job::Track> tracks) -> Result<> {
    for (const job::Track& track : tracks) job::extend(found, track.trajectory);
    const Bytes bytes = sealed(wire::encode(std::vector(tracks.begin(), tracks.end())));
    sizes.push_back(bytes.size());
    if (!spool.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes))) return cannot_spool;
    return {};
  }));
  const job::TrackSource spooled = [&](job::TrajectoryRange, const job::TrackSink& sink) -> Result<> {
    spool.seekg(0);
    for (const std::size_t size : sizes) {
      Bytes bytes(size);
      spool.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
      const auto tracks = wire::decode<std::vector<job::Track>>(unsealed(bytes).value_or(ByteView()));
      if (!tracks) return cannot_spool;
      TW_TRY(sink(*tracks));
    }
    return {};
  };
  selection.trajectories = job::Trajectories(std::move(found));
  selection.one_record_each = true;
  request.range = {0, selection.trajectories.size()};
  request.selection = &selection;
  request.partial = !results.complete() || results.has_met_prefixes();
  TW_TRY(exports::write(results.job(), spooled, request));
  return {};
}

Result<> scan(const Options& options) {
  if (!options.out.empty()) TW_TRY(exports::check_destination(options.out));
  const Result<JobId> id = job_id_in(options.id);
  TW_TRY(id);
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const auto results = client::Results::open(**client, *id);
  TW_TRY(results);
  const job::Job& job = results->job();
  const Result<job::Selection> selection = selection_in(options.selection, job);
  TW_TRY(selection);
  TW_TRY(check_done(*results, options.partial, "scan"));
  if (!options.out.empty()) {
    TW_TRY(exports::check_destination(options.out, job, options.overwrite));
    TW_TRY(check_condition_spares(options.condition, options.out, options.overwrite));
  }
  const Result<Compiled> test = compiled(options.condition, *results);
  TW_TRY(test);
  const job::TrackSource matches = results->matching(
      *selection, test->condition, {.survivors = options.partial, .with_endings = !options.out.empty()});
  if (options.out.empty()) {
    TW_TRY(exports::print_selection(job, matches, *selection, stdout));
  } else {
    TW_TRY(write_matches(*results, matches, *selection,
                         {.out = options.out, .condition = test->source, .overwrite = options.overwrite}));
  }
  if (results->has_met_prefixes())
    fmt::print(stderr, "tidewright: warning: only prefixes of some trajectories were scanned\n");
  warn_of_losses(*results);
  return {};
}

}  // namespace

CLI::Option* add_where_option(CLI::App& command, std::optional<std::string>& where) {
  return command.add_option("--where", where, "Only the trajectories that ever meet this; see `scan`")
      ->type_name("CONDITION");
}

Result<> check_condition_spares(const std::string& condition, const std::string& out, bool overwrite) {
  const bool is_file = condition.ends_with(".py") || condition.find(".py:") != std::string::npos;
  if (overwrite || !is_file || !exports::holds_anything(out)) return {};
  return bad_input(fmt::format(
      "-o {}: it exists, and the condition's Python file may read it; give --overwrite to replace "
      "it, or choose another name",
      out));
}

Result<std::string> keep_where(const std::string& where, const client::Results& results, bool survivors,
                               job::Selection& selection) {
  const Result<Compiled> test = compiled(where, results);
  TW_TRY(test);
  const job::TrackSource matches =
      results.matching({selection.trajectories, {{0, results.job().timeline.steps}}}, test->condition,
                       {.survivors = survivors, .with_endings = false});
  std::vector<job::TrajectoryRange> found;
  TW_TRY(matches({0, selection.trajectories.size()}, [&](std::span<const job::Track> tracks) {
    for (const job::Track& track : tracks) job::extend(found, track.trajectory);
    return Result<>();
  }));
  selection.trajectories = job::Trajectories(std::move(found));
  return test->source;
}

void add_scan(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("scan", "Print each trajectory's first record that meets a condition, as CSV");
  command.add_option("ID", options->id, "The job")->required();
  command
      .add_option("CONDITION", options->condition, "A Python expression of the record p, or FILE.py[:NAME]")
      ->required();
  command.add_option("-o,--output", options->out, "Write OUT.nc, OUT.zarr or OUT.parquet instead");
  add_overwrite_option(command, options->overwrite);
  add_selection_options(command, options->selection);
  // As for `export`, whose option says more.
  command.add_flag("--partial", options->partial, "Accept a job that is unfinished or has lost results");
  add_cluster_option(command, options->cluster_file);
  command.footer(
      "Examples:\n"
      "  tidewright scan $ID 'p.lat * p.first.lat < 0'\n"
      "  tidewright scan $ID ascent.py --members 0 -o ascents.nc");
  when_chosen(command, action, [options] { return scan(*options); });
}

}  // namespace tidewright::cli

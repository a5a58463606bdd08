// read and verify.
#include "client/results.hpp"

#include <fmt/format.h>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/scan.hpp"
#include "cli/selection_options.hpp"
#include "export/csv.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string cluster_file, id;
  SelectionOptions selection;
  std::optional<std::string> where;
};

using ResultsAction = Result<> (*)(const Options&, const client::Results&);

Result<> print_all(const client::Results& results) {
  const job::Job& job = results.job();
  const auto digest = exports::print_and_digest_csv(job, results.source(), {0, job.trajectories()}, stdout);
  TW_TRY(digest);
  if (!results.complete() || *digest == *results.status().digest) return {};
  return failure(fmt::format("the records read have the digest {}, but the job's is {}; run `verify`",
                             digest->hex(), results.status().digest->hex()));
}

Result<> read(const Options& options, const client::Results& results) {
  const job::Job& job = results.job();
  Result<job::Selection> selection = selection_in(options.selection, job);
  TW_TRY(selection);
  if (options.where) TW_TRY(keep_where(*options.where, results, false, *selection));
  if (!results.complete() && !results.may_be_done()) {
    fmt::print(stderr, "tidewright: job {} is {}, not done: these are prefixes\n", options.id,
               control::name_of(results.status().state));
  }
  TW_TRY(selection->is_all_of(job)
             ? print_all(results)
             : exports::print_selection(job, results.selected(*selection, {.with_endings = false}),
                                        *selection, stdout));
  warn_of_losses(results);
  if (!results.may_be_done()) return {};
  return unavailable(
      fmt::format("these are prefixes, but job {} may be done: only etcd can tell, and it cannot be reached; "
                  "read again when it can",
                  options.id));
}

std::string lack_in(const client::Verification& found) {
  if (found.chunks_on_one_disk + found.chunks_missing > 0) {
    return fmt::format("{} chunks are intact on only one disk or host, or in one zone, and {} on none",
                       found.chunks_on_one_disk, found.chunks_missing);
  }
  if (found.chunks_without_third > 0)
    return fmt::format("{} chunks lack the third copy that the job asks for", found.chunks_without_third);
  if (found.seed_copies)
    return fmt::format("some of the job's seeds have too few intact copies ({})", *found.seed_copies);
  return fmt::format(
      "the job's record has too few intact copies ({}), and a move would lose a job that has none",
      found.deed_copies.value_or(0));
}

// The cluster may only just have heard of the damage, and cannot know yet whether a repair will work.
std::string outlook_for(const client::Results& results, const client::Verification& found) {
  constexpr const char* remedy = "start the nodes that are away, or save the rest with `export --partial`";
  const bool must_trace = found.chunks_missing > 0;
  if (must_trace && results.job().engine != TIDEWRIGHT_VERSION)
    return fmt::format("only Tidewright {} could trace those again: {}", results.job().engine, remedy);
  if (must_trace && found.seed_copies == 0U)
    return fmt::format("seeds that are needed to trace them again are lost too: {}", remedy);
  const control::JobStatus status = results.latest_status();
  return fmt::format("a repair needs {}etcd and enough nodes with room; {}",
                     must_trace ? "the job's wind as it was, " : "",
                     status.reason.empty()
                         ? "see `status`, and verify later"
                         : fmt::format("the job is {}: {}", control::name_of(status.state), status.reason));
}

Result<> verify(const Options& options, const client::Results& results) {
  const Result<client::Verification> found = results.verify();
  TW_TRY(found);
  fmt::print("{} chunks: {} intact copies, {} damaged\n", found->chunks, found->intact_copies,
             found->damaged_copies);
  if (found->damaged_seeds > 0) fmt::print("seeds: {} damaged copies of pieces\n", found->damaged_seeds);
  if (found->damaged_deeds > 0) fmt::print("the job's record: {} damaged copies\n", found->damaged_deeds);
  for (const std::string& address : found->silent) fmt::print("no answer from the node at {}\n", address);
  std::fflush(stdout);

  if (found->chunks_that_differ > 0) {
    return failure(fmt::format("the copies of {} chunks differ: the physics is not deterministic",
                               found->chunks_that_differ));
  }
  if (results.may_be_done()) {
    return unavailable(fmt::format(
        "cannot tell whether job {} is done: only etcd can, and it cannot be reached", options.id));
  }
  if (!results.complete()) {
    return unavailable(
        fmt::format("job {} is {}, not done", options.id, control::name_of(results.status().state)));
  }
  if (found->sound()) return {};
  if (found->has_sound_chunks() && found->seed_copies == 0U) {
    return failure(
        "some of the job's seeds are intact on no node that answers, so lost results could not be traced "
        "again: start the nodes that are away, or export the results, which are whole");
  }
  return unavailable(lack_in(*found) + "; " + outlook_for(results, *found));
}

Result<> with_results(const Options& options, ResultsAction act) {
  const Result<JobId> id = job_id_in(options.id);
  TW_TRY(id);
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const Result<client::Results> results = client::Results::open(**client, *id);
  TW_TRY(results);
  return act(options, *results);
}

std::shared_ptr<Options> declare(CLI::App& command, Action& action, ResultsAction act) {
  const auto options = std::make_shared<Options>();
  command.add_option("ID", options->id, "The job")->required();
  add_cluster_option(command, options->cluster_file);
  when_chosen(command, action, [options, act] { return with_results(*options, act); });
  return options;
}

}  // namespace

void add_read(CLI::App& app, Action& action) {
  CLI::App& command =
      *app.add_subcommand("read", "Print a job's records as CSV; while it runs, a prefix of each trajectory");
  const std::shared_ptr<Options> options = declare(command, action, read);
  add_selection_options(command, options->selection);
  add_where_option(command, options->where);
  command.footer(
      "Examples:\n"
      "  tidewright read $ID --ids 0:10,512\n"
      "  tidewright read $ID --time 2020-01-02T12:00 --variables lon,lat");
}

void add_verify(CLI::App& app, Action& action) {
  CLI::App& command = *app.add_subcommand(
      "verify", "Read every stored copy of a job, and check that each piece is intact on two disks");
  declare(command, action, verify);
  command.footer("Example:\n  tidewright verify $ID && echo safe");
}

}  // namespace tidewright::cli

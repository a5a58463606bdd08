#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "cli/status_formats.hpp"

namespace tidewright::cli {
namespace {

struct Options {
  std::string cluster_file;
  std::optional<std::string> id;
  bool json = false, prometheus = false;
};

Result<std::string> report(const Options& options) {
  const Result<JobId> id = options.id ? job_id_in(*options.id) : JobId{};
  TW_TRY(id);
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const auto format = [&](const auto& status) { return options.json ? as_json(status) : as_text(status); };
  if (options.id) return (*client)->status(*id).map(format);
  auto cluster = (*client)->cluster_status();
  TW_TRY(cluster);
  (*client)->refresh_standings(*cluster);
  return options.prometheus ? as_metrics(*cluster) : format(*cluster);
}

}  // namespace

void add_status(CLI::App& app, Action& action) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("status", "Show one job, or the cluster and all its jobs");
  CLI::Option* id = command.add_option("ID", options->id, "The job");
  // These two give text that a program can parse, and are off since a person reads the table more easily.
  // Turn on the first in scripts, and the second for monitoring. No gain was measured, and no journal entry
  // is about them.
  CLI::Option* json = command.add_flag("--json", options->json, "As JSON");
  command.add_flag("--prometheus", options->prometheus, "The cluster's metrics, in Prometheus' text format")
      ->excludes(id, json);
  add_cluster_option(command, options->cluster_file);
  command.footer(
      "Examples:\n"
      "  tidewright status\n"
      "  tidewright status $ID --json | jq .stored_until\n"
      "  tidewright status --prometheus > /var/lib/node_exporter/tidewright.prom");
  when_chosen(command, action,
              [options] { return report(*options).map([](const std::string& text) { std::cout << text; }); });
}

}  // namespace tidewright::cli

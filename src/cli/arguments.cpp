#include "cli/arguments.hpp"

namespace tidewright::cli {

void add_cluster_option(CLI::App& command, std::string& cluster_file) {
  command.add_option("--cluster", cluster_file, "The cluster file")
      ->envname("TIDEWRIGHT_CLUSTER")
      ->type_name("FILE");
}

Result<std::unique_ptr<client::Client>> open_client(const std::string& cluster_file) {
  if (cluster_file.empty()) {
    return bad_input(
        "no cluster is named: give --cluster FILE or set TIDEWRIGHT_CLUSTER "
        "(`tidewright up --dir D` writes D/cluster.toml)");
  }
  return client::Client::open(cluster_file);
}

Result<JobId> job_id_in(const std::string& text) {
  if (const auto id = control::parse_job_id(text)) return *id;
  return bad_input("'" + text + "' is not a job id: `submit` prints one, and `tidewright status` lists them");
}

}  // namespace tidewright::cli

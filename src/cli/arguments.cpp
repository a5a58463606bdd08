#include "cli/arguments.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "client/results.hpp"
#include "deploy/folders.hpp"

namespace tidewright::cli {

void add_cluster_option(CLI::App& command, std::string& cluster_file) {
  command.add_option("--cluster", cluster_file, "The cluster file")
      ->envname("TIDEWRIGHT_CLUSTER")
      ->type_name("FILE");
}

void add_earlier_cluster_option(CLI::App& command, std::string& cluster_file) {
  add_cluster_option(command, cluster_file);
  command.get_option("--cluster")
      ->description("The cluster of the job that particles.from names, if it does");
}

Result<std::unique_ptr<client::Client>> open_client(const std::string& cluster_file) {
  if (cluster_file.empty()) {
    return bad_input(
        "no cluster is named: give --cluster FILE or set TIDEWRIGHT_CLUSTER "
        "(`tidewright up --dir D` writes D/cluster.toml)");
  }
  return client::Client::open(cluster_file);
}

job::JobReader reader_of(const std::string& cluster_file) {
  return [cluster_file](const std::string& text) -> Result<job::DoneJob> {
    const Result<JobId> id = job_id_in(text);
    TW_TRY(id);
    auto opened = open_client(cluster_file);
    TW_TRY(opened);
    const std::shared_ptr<client::Client> client = std::move(*opened);
    const auto results = client::Results::open(*client, *id);
    TW_TRY(results);
    if (!results->complete()) {
      return bad_input(fmt::format("job {} is {}, not done; `tidewright wait` for it first", text,
                                   control::name_of(results->status().state)));
    }
    const auto tracks = [client, source = results->ends()](job::TrajectoryRange range,
                                                           const job::TrackSink& sink) {
      return source(range, sink);
    };
    return job::DoneJob{std::make_shared<const job::Job>(results->job()), tracks};
  };
}

Result<JobId> job_id_in(const std::string& text) {
  if (const auto id = control::parse_job_id(text)) return *id;
  return bad_input("'" + text + "' is not a job id: `submit` prints one, and `tidewright status` lists them");
}

Result<job::TrajectoryRange> range_in(const std::string& text, const job::Job& job) {
  job::TrajectoryRange range{0, job.trajectories()};
  if (text.empty()) return range;
  const auto parse = [](std::string_view digits, Trajectory& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc{} && end == digits.end();
  };
  const std::size_t colon = text.find(':');
  if (colon == std::string::npos || !parse(text.substr(0, colon), range.first) ||
      !parse(text.substr(colon + 1), range.end) || range.first > range.end ||
      range.end > job.trajectories()) {
    return bad_input(
        fmt::format("--ids {}: give A:B, for trajectories A to B-1, within 0:{}", text, job.trajectories()));
  }
  return range;
}

void read_values_as_typed(CLI::App& command) {
  const auto refuse_empty = [](const std::string& text) {
    return text.empty() ? "it is empty; give it a value, or leave it out" : "";
  };
  const auto refuse_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? "give a number" : "";
  };
  // CLI11 would read 010 as octal.
  const auto as_decimal = [](std::string& text) {
    const std::size_t first = std::min(text.find_first_not_of(" \t+-"), text.size());
    while (text[first] == '0' && std::isdigit(static_cast<unsigned char>(text[first + 1])) != 0)
      text.erase(first, 1);
    return "";
  };
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) continue;
    const std::string type = option->get_type_name().substr(0, option->get_type_name().find(':'));
    if (type == "INT" || type == "UINT" || type == "N" || type == "SIZE" || type == "SECONDS")
      option->transform(CLI::Validator(as_decimal, ""));
    if (type == "FLOAT" || type == "SECONDS") option->transform(CLI::Validator(refuse_nan, ""));
    option->transform(CLI::Validator(refuse_empty, ""));
  }
}

Result<> check_output_is_no_argument(const CLI::App& command) {
  const CLI::Option* output = command.get_option_no_throw("--output");
  if (!output || output->results().empty()) return {};
  const std::string& out = output->results().back();
  if (command.get_name() == "export" && platform::is_in_bucket(out)) return {};
  // Paths drop a second slash, so s3://bucket may arrive as s3:/bucket. The rest may be a secret.
  if (const std::string first = out.substr(0, out.find('/')); first != out && first.ends_with(':')) {
    return bad_input(
        fmt::format("-o {}//...: it is a URL, and only `export` writes to those, if they begin with s3:// or "
                    "gs://; give a path",
                    first));
  }
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& argument : option->results()) {
      if (std::error_code ignored; option != output && std::filesystem::equivalent(argument, out, ignored))
        return bad_input(fmt::format(
            "-o {}: it exists, and is the command's own input {}; choose another name", out, argument));
    }
  }
  return {};
}

// Off, since a job that does not name all its inputs may have read the very file. Turn it on to run such a
// job again into the same name. It gains no speed. See journal/outputs-and-inputs.md.
void add_overwrite_option(CLI::App& command, bool& overwrite) {
  command.add_flag("--overwrite", overwrite, "Replace the output, unless the job names it as an input");
}

void add_job_options(CLI::App& command, std::string& job_file, std::vector<std::string>& settings) {
  command.add_option("JOB.toml", job_file, "The job file")->required();
  command.add_option("--set", settings, "Overrule a key of the job file; may be repeated")
      ->type_name("section.key=TOML_VALUE")
      ->allow_extra_args(false);
}

void add_trust_option(CLI::App& command) {
  command.add_flag_callback(
      "--trust-parents", [] { ::setenv(deploy::trust_parents_variable, "1", 1); },
      "Take the folder though other users can change one above it");
}

}  // namespace tidewright::cli

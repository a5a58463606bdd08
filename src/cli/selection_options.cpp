#include "cli/selection_options.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <regex>
#include <set>

#include "export/layout.hpp"
#include "job/table.hpp"
#include "job/times.hpp"
#include "physics/calls/complaint.hpp"

namespace tidewright::cli {
namespace {

using Ranges = std::vector<job::TrajectoryRange>;

template <class T>
std::optional<T> number_in(std::string_view text) {
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

// Each is N, or A:B for A to B-1.
Result<Ranges> ranges_in(const std::vector<std::string>& texts, std::string_view option,
                         std::string_view things, std::uint64_t count) {
  Ranges ranges;
  for (const std::string_view text : texts) {
    const std::size_t colon = text.find(':');
    const auto first = number_in<std::uint64_t>(text.substr(0, colon));
    const auto end =
        colon == text.npos ? first.value_or(0) + 1 : number_in<std::uint64_t>(text.substr(colon + 1));
    if (!first || !end || *first > *end || *end > count) {
      return bad_input(
          fmt::format("{} {}: give A:B, for {} A to B-1, within 0:{}; or a list such as 3,7,10:20", option,
                      text, things, count));
    }
    ranges.push_back({*first, *end});
  }
  return ranges;
}

// A number on each line; or CSV, whose column `trajectory` has them.
Result<Ranges> ids_in_file(const std::string& path, std::uint64_t count) try {
  bool is_first = true;
  const auto is_header = [&](const job::Table::Names& names) {
    const bool begins_a_list =
        std::exchange(is_first, false) && names.size() == 1 && job::number_in(names[0]);
    return begins_a_list || std::ranges::count(names, "trajectory") > 0;
  };
  job::Table table(path == "-" ? "/dev/stdin" : path, is_header,
                   "has neither one number on each line nor a column called trajectory");
  Ranges ranges;
  const auto add = [&](std::string_view cell) {
    const std::optional<double> id = job::number_in(cell);
    // 2.000 may be two thousand.
    if (!id || !(*id >= 0 && *id < static_cast<double>(count)) || *id != std::floor(*id) ||
        cell.ends_with(".000")) {
      throw job::Table::Malformed{
          fmt::format("{}: the trajectory on line {} is `{}`; give one from 0 to {}, in digits alone", path,
                      table.line(), physics::quotable(cell, 80), count - 1)};
    }
    job::extend(ranges, static_cast<Trajectory>(*id));
  };
  const std::optional<std::size_t> column = table.use("trajectory", job::Table::Content::text);
  if (!column) add(table.names()[0]);
  while (table.next_row()) add(table.cell(column.value_or(0)));
  return ranges;
} catch (const job::Table::Malformed& malformed) {
  return bad_input("the file of --ids-from cannot be read: " + malformed.message);
}

Result<job::Trajectories> trajectories_in(const SelectionOptions& options, const job::Job& job) {
  Result<Ranges> ids = options.ids_file ? ids_in_file(*options.ids_file, job.trajectories())
                       : options.ids.empty()
                           ? Ranges{{0, job.trajectories()}}
                           : ranges_in(options.ids, "--ids", "trajectories", job.trajectories());
  TW_TRY(ids);
  job::Trajectories chosen(std::move(*ids));
  if (options.members.empty()) return chosen;
  Result<Ranges> members = ranges_in(options.members, "--members", "members", job.field.members);
  TW_TRY(members);
  for (auto& [first, end] : *members) first *= job.seeding.count, end *= job.seeding.count;
  return chosen.among(job::Trajectories(std::move(*members)));
}

Result<job::Periods> periods_in(const std::vector<std::string>& texts, const job::Job& job) {
  const job::Timeline& timeline = job.timeline;
  const auto time_in = [&](std::string_view text, double if_open) -> std::optional<double> {
    if (text.empty()) return if_open * timeline.dt;
    std::optional<double> time = job::moment_of(text, job.field);
    if (!time) time = number_in<double>(text);
    return time && std::isfinite(*time) ? time : std::nullopt;
  };
  // An end outside the run cannot be checked against it, so it must be a date with all four digits of its
  // year: consider 2020-01-02/05, 2020-01-02/20-01-05 or 20200104.5.
  const auto is_part_of_a_date = [&](std::string_view text) {
    static const std::regex whole_year(R"(^\s*-?\d{4})");
    if (text.empty() || job.field.flow != field::Flow::files) return false;
    const double time = time_in(text, 0).value();
    return !job::period_between(job, time, time) &&
           !(job::moment_of(text, job.field) && std::regex_search(text.begin(), text.end(), whole_year));
  };
  job::Periods periods;
  for (const std::string_view text : texts) {
    const std::size_t slash = text.find('/');
    const std::optional<double> from = time_in(text.substr(0, slash), -INFINITY);
    const std::optional<double> to = slash == text.npos ? from : time_in(text.substr(slash + 1), INFINITY);
    if (!from || !to ||
        (slash != text.npos &&
         (is_part_of_a_date(text.substr(0, slash)) || is_part_of_a_date(text.substr(slash + 1))))) {
      return bad_input(fmt::format("--time {}: give a time such as {}, or FROM/TO with both in full", text,
                                   job::moment_text(timeline.start, job.field)));
    }
    const Result<std::optional<job::Period>> period = job::period_between(job, *from, *to);
    if (!period) return bad_input(fmt::format("--time {}: {}", text, period.error().message));
    if (*period) periods.push_back(**period);
    if (!*period || ((*period)->last < timeline.steps &&
                     (*period)->last / timeline.record_every * timeline.record_every < (*period)->first))
      fmt::print(stderr, "tidewright: warning: {} falls between the times at which the job records\n", text);
  }
  periods = job::joined(std::move(periods));
  if (periods.size() <= job::Selection::periods_max) return periods;
  return bad_input(
      fmt::format("--time: give {} at most, or a period as FROM/TO", job::Selection::periods_max));
}

// By their names in an export, or else as recorded. The variables that every export has need no column.
Result<std::vector<std::uint32_t>> columns_in(const std::vector<std::string>& names, const job::Job& job) {
  const std::vector<exports::Variable> exported = exports::Layout(job, {}).variables;
  const std::vector<job::Column>& recorded = job.physics.columns;
  std::set<std::uint32_t> columns;
  for (const std::string& name : names) {
    const std::size_t variable =
        std::ranges::find(exported, name, &exports::Variable::name) - exported.begin();
    const std::size_t column = std::ranges::find(recorded, name, &job::Column::name) - recorded.begin();
    if (variable >= exports::Layout::first_column && variable < exported.size()) {
      columns.insert(variable - exports::Layout::first_column);
    } else if (column < recorded.size()) {
      columns.insert(column);
    } else if (variable == exported.size()) {
      std::vector<std::string_view> known;
      for (const job::Column& each : recorded) known.push_back(each.name);
      return bad_input(fmt::format("--variables {}: the job records only {}", name, fmt::join(known, ", ")));
    }
  }
  return std::vector(columns.begin(), columns.end());
}

}  // namespace

std::vector<CLI::Option*> add_selection_options(CLI::App& command, SelectionOptions& options) {
  const auto add_list = [&](const char* name, std::vector<std::string>& to, const char* form,
                            const char* meaning) {
    return command.add_option(name, to, meaning)->type_name(form)->delimiter(',')->allow_extra_args(false);
  };
  CLI::Option* ids = add_list("--ids", options.ids, "N,A:B", "Only these trajectories; A:B is A to B-1");
  return {ids,
          command.add_option("--ids-from", options.ids_file, "The same from a file, one on each line, or -")
              ->type_name("FILE")
              ->excludes(ids),
          add_list("--members", options.members, "N,A:B", "Only the trajectories of these members"),
          add_list("--time", options.times, "T,FROM/TO", "Only the records at these times; both ends count"),
          add_list("--variables", options.variables, "NAME,NAME", "Only these recorded variables")};
}

Result<job::Selection> selection_in(const SelectionOptions& options, const job::Job& job) {
  job::Selection selection = job::Selection::all_of(job);
  const auto into = [](auto& part) { return [&part](auto value) { part = std::move(value); }; };
  TW_TRY(trajectories_in(options, job).map(into(selection.trajectories)));
  if (!options.times.empty()) TW_TRY(periods_in(options.times, job).map(into(selection.periods)));
  if (!options.variables.empty()) TW_TRY(columns_in(options.variables, job).map(into(selection.columns)));
  return selection;
}

Result<> check_done(const client::Results& results, bool partial, std::string_view verb) {
  const std::string id = control::job_id_text(results.status().id);
  if (partial && results.seems_unfinished()) {
    fmt::print(stderr,
               "tidewright: warning: these are prefixes: the nodes have not finished job {}, though only "
               "etcd can tell whether it is done, and it cannot be reached\n",
               id);
    return {};
  }
  if (results.may_be_done()) {
    return unavailable(fmt::format(
        "only prefixes are within reach, but job {} may be done: neither etcd nor enough nodes can "
        "be reached to tell; {} it when they can, or use `read` for the prefixes",
        id, verb));
  }
  if (results.complete() || partial) return {};
  return failure(fmt::format("job {} is {}, not done; use --partial to {} what is stored so far", id,
                             control::name_of(results.status().state), verb));
}

void warn_of_losses(const client::Results& results) {
  if (!results.has_met_losses()) return;
  fmt::print(stderr,
             "tidewright: warning: job {} may have stored more than the nodes within reach have, so these "
             "may be shorter: start the nodes that are away, and try again\n",
             control::job_id_text(results.status().id));
}

}  // namespace tidewright::cli

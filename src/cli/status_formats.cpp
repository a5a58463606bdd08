#include "cli/status_formats.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "cli/amounts.hpp"
#include "control/health.hpp"
#include "field/calendar.hpp"

namespace tidewright::cli {
namespace {

using control::ClusterStatus;
using control::JobStatus;
using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr std::pair<const char*, double job::TimeSpent::*> uses_of_time[] = {
    {"stepping", &job::TimeSpent::stepping},   {"loading", &job::TimeSpent::loading},
    {"messaging", &job::TimeSpent::messaging}, {"storing", &job::TimeSpent::storing},
    {"idle", &job::TimeSpent::idle},
};

std::vector<std::pair<const char*, std::uint64_t>> counts_of(const JobStatus& job) {
  return {{"trajectories", job.trajectories},
          {"finished", job.finished},
          {"steps", job.steps},
          {"steps_repeated", job.steps_repeated},
          {"hops", job.counts.hops},
          {"hops_by_cuts", job.counts.hops_by_cuts},
          {"hops_by_theft", job.counts.hops_by_theft},
          {"messages", job.counts.messages},
          {"wire_bytes", job.counts.wire_bytes},
          {"stored_bytes", job.stored_bytes},
          {"field_bytes", job.field_bytes},
          {"source_bytes_read", job.counts.source_bytes_read},
          {"field_bytes_loaded", job.counts.field_bytes_loaded}};
}

void add_shortage(Json& json, const std::optional<control::Shortage>& shortage) {
  json["chunks_missing"] = shortage ? Json(shortage->missing) : Json();
  json["chunks_under_replicated"] = shortage ? Json(shortage->under_replicated) : Json();
}

Json json_of(const job::SecondsByUse& time) {
  Json json;
  for (std::size_t use = 0; use < job::use_names.size(); ++use) json[job::use_names[use]] = time.seconds[use];
  return json;
}

bool is_draining(const membership::Member& member) { return member.service == membership::Service::draining; }

std::vector<NodeId> nodes_shown(const ClusterStatus& cluster) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (cluster.view.members[node].service != membership::Service::forgotten) nodes.push_back(node);
  return nodes;
}

std::vector<std::string> former_ids_of(const JobStatus& job) {
  std::vector<std::string> ids;
  std::ranges::transform(job.former_ids, std::back_inserter(ids), control::job_id_text);
  return ids;
}

Json json_of(const JobStatus& job) {
  Json json{{"id", control::job_id_text(job.id)},   {"name", job.name},
            {"state", control::name_of(job.state)}, {"reason", job.reason},
            {"submitted_at", job.submitted_at},     {"elapsed_s", job.elapsed_s},
            {"share_done", job.share_done},         {"stored_until", job.stored_until}};
  for (const auto& [key, count] : counts_of(job)) json[key] = count;
  for (std::size_t i = 0; i < job::ending_count; ++i) json["endings"][job::ending_names[i]] = job.endings[i];
  json["seconds"] = json_of(job.counts.time);
  json["priority"] = job.priority;
  json["former_ids"] = former_ids_of(job);
  json["share_stepped"] = job.share_stepped_or_done();
  json["seconds_left"] = job.seconds_left ? Json(*job.seconds_left) : Json();
  add_shortage(json, job.shortage);
  json["digest"] = job.digest ? Json(job.digest->hex()) : Json();
  return json;
}

std::string text_of(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

// The mean of the living nodes' stepping time for each thread, over the greatest: 1 is perfectly even.
double evenness(const ClusterStatus& cluster) {
  double sum = 0, most = 0, living = 0;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (!cluster.view.alive(node)) continue;
    const double stepping =
        cluster.nodes[node].time_spent.stepping / std::max<int>(cluster.view.members[node].threads, 1);
    sum += stepping;
    most = std::max(most, stepping);
    ++living;
  }
  return most > 0 ? sum / living / most : 1;
}

std::string table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) text += fmt::format("{:<{}}", row[i], widths[i] + 2);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string percent(double share) { return fmt::format("{}%", static_cast<int>(100 * share)); }

// A date, unless the field is synthetic and has no calendar.
std::string time_text(double time, const std::string& calendar_name) {
  const auto calendar = calendar_name.empty() ? std::nullopt : field::calendar_named(calendar_name);
  return calendar ? field::to_string(field::date_at(time, *calendar)) : fmt::format("{}", time);
}

std::string table_of_nodes(const ClusterStatus& cluster) {
  std::vector<Row> rows{{"NODE", "ADDRESS", "STANDING", "HOMES", "HELD", "FREE", "STEPPING", "LOADING",
                         "MESSAGING", "STORING", "IDLE", ""}};
  const bool any_zone =
      std::ranges::any_of(cluster.view.members, [](const auto& each) { return !each.zone.empty(); });
  if (any_zone) rows[0].insert(rows[0].begin() + 2, "ZONE");
  job::TimeSpent all;
  for (const NodeId node : nodes_shown(cluster)) {
    const membership::Member& member = cluster.view.members[node];
    const control::NodeStatus& status = cluster.nodes[node];
    Row& row = rows.emplace_back(Row{std::to_string(node), member.address});
    if (any_zone) row.push_back(member.zone.empty() ? member.host : member.zone);
    row.emplace_back(cluster.view.alive(node) && is_draining(member) ? name_of(member.service)
                                                                     : name_of(member.standing));
    if (!cluster.view.alive(node) || !status.ready) continue;
    row.insert(row.end(),
               {std::to_string(status.homes), bytes_text(static_cast<double>(status.disk.held_bytes)),
                bytes_text(static_cast<double>(status.disk.free_bytes))});
    for (const auto& [name, use] : uses_of_time) {
      row.push_back(duration_text(status.time_spent.*use));
      all.*use += status.time_spent.*use;
    }
    Row remarks{node == cluster.view.coordinator ? "coordinator" : "", status.disk.fault, status.etcd_fault};
    std::erase(remarks, "");
    row.push_back(fmt::format("{}", fmt::join(remarks, "; ")));
  }
  const double busy = all.stepping + all.loading + all.messaging + all.storing;
  if (all.stepping == 0) return table(rows);
  return table(rows) + fmt::format(
                           "Of the time not idle: {} stepping, {} loading, {} messaging, {} storing.\n"
                           "Evenness of stepping (mean over greatest): {}.\n",
                           percent(all.stepping / busy), percent(all.loading / busy),
                           percent(all.messaging / busy), percent(all.storing / busy),
                           percent(evenness(cluster)));
}

std::string forecast_text(const JobStatus& job) {
  if (!job.share_stepped) return "";
  return percent(*job.share_stepped) +
         (job.seconds_left ? ", about " + duration_text(*job.seconds_left) + " left" : "");
}

// The largest first. Empty if the job has taken no time, or was stored before that was counted.
std::string time_text(const job::SecondsByUse& time) {
  const double all = std::accumulate(time.seconds.begin(), time.seconds.end(), 0.0);
  std::multimap<double, std::string, std::greater<>> uses;
  for (std::size_t use = 0; use < job::use_names.size(); ++use) {
    std::string name = job::use_names[use];
    std::ranges::replace(name, '_', ' ');
    if (const double share = time.seconds[use] / all; share >= 0.01)
      uses.emplace(share, percent(share) + " " + name);
  }
  return fmt::format("{}", fmt::join(std::views::values(uses), ", "));
}

std::string table_of_jobs(const ClusterStatus& cluster) {
  if (cluster.jobs.empty()) return cluster.knows_jobs ? "No jobs.\n" : "";
  std::vector<Row> rows{{"JOB", "NAME", "STATE", "DONE", "TRAJECTORIES", "ELAPSED", "STEPPED", ""}};
  const bool any_priority =
      std::ranges::any_of(cluster.jobs, [](const auto& job) { return job.priority != 0; });
  if (any_priority) rows[0].insert(rows[0].begin() + 3, "PRIORITY");
  for (const JobStatus& job : cluster.jobs) {
    rows.push_back({control::job_id_text(job.id), job.name, std::string(control::name_of(job.state)),
                    percent(job.share_done), std::to_string(job.trajectories), duration_text(job.elapsed_s),
                    forecast_text(job), job.reason});
    if (any_priority) rows.back().insert(rows.back().begin() + 3, std::to_string(job.priority));
  }
  return table(rows);
}

// Prometheus wants all of a metric's samples together, under its type.
class Metrics {
 public:
  void add(const std::string& name, const std::string& labels, double value) {
    samples_[name] +=
        fmt::format("tidewright_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", value);
  }
  void add(const std::string& of, const std::string& labels,
           const std::optional<control::Shortage>& shortage) {
    if (!shortage) return;
    add(of + "_chunks_missing", labels, static_cast<double>(shortage->missing));
    add(of + "_chunks_under_replicated", labels, static_cast<double>(shortage->under_replicated));
  }
  std::string text() const {
    std::string text;
    for (const auto& [name, samples] : samples_) {
      text += fmt::format("# TYPE tidewright_{} {}\n{}", name, name.ends_with("_total") ? "counter" : "gauge",
                          samples);
    }
    return text;
  }

 private:
  std::map<std::string, std::string> samples_;
};

}  // namespace

std::string as_json(const JobStatus& job) {
  Json json = json_of(job);
  if (!job.printed.empty()) json["printed"] = job.printed;
  return text_of(json);
}

std::string as_json(const ClusterStatus& cluster) {
  const NodeId coordinator = cluster.view.coordinator;
  const auto health = control::Health::of(cluster);
  Json json{{"coordinator", coordinator == no_node ? Json() : Json(coordinator)},
            {"healthy", health.is_healthy},
            {"trouble", cluster.trouble},
            {"warnings", health.warnings},
            {"jobs_doubt", control::doubt_about_jobs(cluster)},
            {"evenness", evenness(cluster)},
            {"nodes", Json::array()},
            {"jobs", Json::array()}};
  add_shortage(json, health.shortage);
  for (const NodeId node : nodes_shown(cluster)) {
    const membership::Member& member = cluster.view.members[node];
    const control::NodeStatus& status = cluster.nodes[node];
    Json entry{{"id", node},
               {"address", member.address},
               {"host", member.host},
               {"zone", member.zone.empty() ? member.host : member.zone},
               {"draining", is_draining(member)},
               {"standing", name_of(member.standing)},
               {"ready", status.ready && cluster.view.alive(node)},
               {"threads", member.threads},
               {"homes", status.homes},
               {"control_messages", status.control_messages},
               {"held_bytes", status.disk.held_bytes},
               {"free_bytes", status.disk.free_bytes},
               {"disk_fault", status.disk.fault},
               {"etcd_fault", status.etcd_fault}};
    for (const auto& [name, use] : uses_of_time) entry["seconds"][name] = status.time_spent.*use;
    const job::Counts& traced = status.time_spent.jobs;
    entry["traced"] = {{"steps", traced.steps},
                       {"hops", traced.hops},
                       {"wire_bytes", traced.wire_bytes},
                       {"source_bytes_read", traced.source_bytes_read},
                       {"field_bytes_loaded", traced.field_bytes_loaded},
                       {"seconds", json_of(traced.time)}};
    json["nodes"].push_back(std::move(entry));
  }
  for (const JobStatus& job : cluster.jobs) json["jobs"].push_back(json_of(job));
  return text_of(json);
}

std::string endings_text(const JobStatus& job) {
  std::vector<std::string> parts;
  for (std::size_t i = 0; i < job::ending_count; ++i) {
    if (job.endings[i] == 0) continue;
    const double share = static_cast<double>(job.endings[i]) / static_cast<double>(job.trajectories);
    parts.push_back(fmt::format("{} {} ({:.3g}%)", job.endings[i], job::ending_names[i], 100 * share));
  }
  return parts.empty() ? "none yet" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string as_text(const JobStatus& job) {
  const auto count = [](std::uint64_t number) { return count_text(static_cast<double>(number)); };
  std::vector<Row> rows{
      {"job", control::job_id_text(job.id) + " " + job.name},
      {"state",
       fmt::format("{}{}{}", control::name_of(job.state), job.reason.empty() ? "" : ": ", job.reason)},
      {"submitted", time_text(std::floor(job.submitted_at), "standard")},
      {"traced", fmt::format("{} in {}", percent(job.share_done), duration_text(job.elapsed_s))},
      {"trajectories", fmt::format("{} finished, of {}", job.finished, job.trajectories)},
      {"endings", endings_text(job)},
      {"stored", fmt::format("{}, until {}", bytes_text(static_cast<double>(job.stored_bytes)),
                             time_text(job.stored_until, job.calendar))},
      {"steps", fmt::format("{} useful, {} repeated", count(job.steps), count(job.steps_repeated))},
      {"traffic", fmt::format("{} hops, {} messages, {}", count(job.counts.hops), count(job.counts.messages),
                              bytes_text(static_cast<double>(job.counts.wire_bytes)))},
      {"field", fmt::format("{}, of which nodes loaded {}", bytes_text(static_cast<double>(job.field_bytes)),
                            bytes_text(static_cast<double>(job.counts.field_bytes_loaded)))}};
  if (const std::string time = time_text(job.counts.time); !time.empty()) rows.push_back({"time", time});
  if (job.priority != 0) rows.push_back({"priority", std::to_string(job.priority)});
  if (!job.former_ids.empty())
    rows.push_back({"formerly", fmt::format("{}", fmt::join(former_ids_of(job), ", "))});
  if (job.share_stepped) rows.push_back({"stepped", forecast_text(job)});
  if (job.digest) rows.push_back({"digest", job.digest->hex()});
  return table(rows) + (job.printed.empty() ? "" : "\nThe physics printed:\n" + job.printed);
}

std::string as_text(const ClusterStatus& cluster) {
  std::string notes = cluster.trouble.empty() ? "" : "Trouble: " + cluster.trouble + "\n";
  for (const std::string& warning : control::Health::of(cluster).warnings)
    notes += "Warning: " + warning + "\n";
  return table_of_nodes(cluster) + "\n" + table_of_jobs(cluster) + (notes.empty() ? "" : "\n" + notes);
}

std::string as_metrics(const ClusterStatus& cluster) {
  Metrics metrics;
  const auto health = control::Health::of(cluster);
  metrics.add("cluster_healthy", "", health.is_healthy ? 1 : 0);
  metrics.add("cluster", "", health.shortage);
  if (cluster.view.coordinator != no_node)
    metrics.add("cluster_etcd_members_lacking", "", static_cast<double>(cluster.etcd_lacks.size()));
  metrics.add("cluster_evenness", "", evenness(cluster));
  for (const NodeId node : nodes_shown(cluster)) {
    const control::NodeStatus& status = cluster.nodes[node];
    const std::string labels =
        fmt::format(R"(node="{}",address="{}")", node, cluster.view.members[node].address);
    metrics.add("node_up", labels, cluster.view.alive(node) ? 1 : 0);
    if (!cluster.view.alive(node)) continue;
    const bool draining = is_draining(cluster.view.members[node]);
    metrics.add("node_slow", labels, cluster.view.present(node) || draining ? 0 : 1);
    metrics.add("node_draining", labels, draining ? 1 : 0);
    metrics.add("node_etcd_fault", labels, status.etcd_fault.empty() ? 0 : 1);
    metrics.add("node_homes", labels, status.homes);
    metrics.add("node_control_messages_total", labels, static_cast<double>(status.control_messages));
    metrics.add("node_held_bytes", labels, static_cast<double>(status.disk.held_bytes));
    metrics.add("node_free_bytes", labels, static_cast<double>(status.disk.free_bytes));
    for (const auto& [name, use] : uses_of_time) {
      metrics.add("node_seconds_total", fmt::format(R"({},use="{}")", labels, name), status.time_spent.*use);
    }
  }
  for (const JobStatus& job : cluster.jobs) {
    const std::string labels = fmt::format(R"(id="{}")", control::job_id_text(job.id));
    metrics.add("job_state", fmt::format(R"({},state="{}")", labels, control::name_of(job.state)), 1);
    metrics.add("job_priority", labels, job.priority);
    metrics.add("job_share_done", labels, job.share_done);
    metrics.add("job_share_stepped", labels, job.share_stepped_or_done());
    if (job.seconds_left) metrics.add("job_seconds_left", labels, *job.seconds_left);
    metrics.add("job", labels, job.shortage);
    metrics.add("job_elapsed_seconds", labels, job.elapsed_s);
    for (const auto& [key, count] : counts_of(job)) {
      metrics.add(std::string("job_") + key, labels, static_cast<double>(count));
    }
    for (std::size_t i = 0; i < job::ending_count; ++i) {
      metrics.add("job_endings", fmt::format(R"({},ending="{}")", labels, job::ending_names[i]),
                  static_cast<double>(job.endings[i]));
    }
  }
  return metrics.text();
}

}  // namespace tidewright::cli

#include "control/health.hpp"

#include <fmt/format.h>

#include <set>

namespace tidewright::control {
namespace {

// Of those that `fit`: "job 00ab", or "job 00ab and 3 more". Empty if there are none.
std::string name_jobs(const ClusterStatus& cluster, const auto& fit) {
  const auto first = std::ranges::find_if(cluster.jobs, fit);
  if (first == cluster.jobs.end()) return "";
  const auto more = std::count_if(first + 1, cluster.jobs.end(), fit);
  return "job " + job_id_text(first->id) + (more > 0 ? fmt::format(" and {} more", more) : "");
}

// Then copies in one zone count as enough, though the operator meant them to be in two.
bool is_down_to_one_zone(const membership::View& view) {
  membership::View expected = view;
  // Of a node that is not back since all stopped, only the address is known. It may be of any zone.
  for (membership::Member& member : expected.members) member.standing = membership::Standing::present;
  return store::Spread::of(view).zones < 2 && store::Spread::of(expected).zones >= 2;
}

// A node that names no zone has its host for one. Of a node that is not back, the address tells the host.
bool is_down_to_one_host(const membership::View& view) {
  const auto machine_of = [](const membership::Member& member) {
    return std::string_view(member.address).substr(0, member.address.rfind(':'));
  };
  std::set<std::string_view> hosts, machines;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    if (!view.stays(node)) continue;
    if (!view.members[node].zone.empty()) return false;
    hosts.insert(view.members[node].host);
    machines.insert(machine_of(view.members[node]));
  }
  return hosts.size() == 1 && std::ranges::any_of(view.members, [&](const membership::Member& member) {
           return member.service == membership::Service::serving &&
                  (member.host.empty() ? !machines.contains(machine_of(member))
                                       : !hosts.contains(member.host));
         });
}

std::string name_unchecked(const ClusterStatus& cluster) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (cluster.view.alive(node) && !cluster.nodes[node].ready) nodes.push_back(node);
  if (nodes.empty()) return "";
  return fmt::format("node {}", nodes[0]) +
         (nodes.size() > 1 ? fmt::format(" and {} more", nodes.size() - 1) : "");
}

}  // namespace

Health Health::of(const ClusterStatus& cluster) {
  Health health;
  if (cluster.view.coordinator == no_node) return health;

  Shortage all;
  for (const JobStatus& job : cluster.jobs) {
    all.missing += job.shortage.value_or(Shortage()).missing;
    all.under_replicated += job.shortage.value_or(Shortage()).under_replicated;
  }
  const auto warn = [&](const auto& fit, const std::string& what) {
    const std::string jobs = name_jobs(cluster, fit);
    if (!jobs.empty()) health.warnings.push_back(fmt::format("{} ({})", what, jobs));
  };
  const auto is_uncounted = [](const JobStatus& job) { return !job.shortage; };
  warn([](const JobStatus& job) { return job.shortage && job.shortage->missing > 0; },
       fmt::format("{} chunks have no living copy", all.missing));
  warn([](const JobStatus& job) { return job.shortage && job.shortage->under_replicated > 0; },
       fmt::format("{} chunks have too few copies", all.under_replicated));
  warn([](const JobStatus& job) { return job.state == JobState::repairing && job.shortage == Shortage(); },
       "a done job is being repaired");
  const auto seed_copies = [](const JobStatus& job) { return job.shortage.value_or(Shortage()).seed_copies; };
  warn([&](const JobStatus& job) { return seed_copies(job) == 0U; }, "some seeds have no living copy");
  warn([&](const JobStatus& job) { return seed_copies(job) > 0U; }, "some seeds have too few copies");
  warn([](const JobStatus& job) { return job.shortage && job.shortage->deed_copies; },
       "a job's record has too few copies");
  warn([](const JobStatus& job) { return job.shortage && job.shortage->lacks_third_place; },
       "a third zone or host lacks its copies, since its disks are full or failing");
  warn(is_uncounted, "copies are not counted until the nodes have checked their disks");
  if (cluster.knows_jobs && std::ranges::none_of(cluster.jobs, is_uncounted)) health.shortage = all;

  if (const std::string nodes = name_unchecked(cluster); !nodes.empty())
    health.warnings.push_back(fmt::format("a disk is still being checked ({})", nodes));
  if (is_down_to_one_zone(cluster.view) || is_down_to_one_host(cluster.view))
    health.warnings.emplace_back("only one zone is alive: start the others' nodes, or `forget` them");
  for (const std::string& member : cluster.etcd_lacks)
    health.warnings.push_back(fmt::format("etcd lacks its member at {}", member));
  health.warnings.insert(health.warnings.end(), cluster.warnings.begin(), cluster.warnings.end());
  health.is_healthy = cluster.trouble.empty() && health.warnings.empty();
  return health;
}

std::string doubt_about_jobs(const ClusterStatus& cluster) {
  if (!cluster.lists_all_jobs) return cluster.trouble.empty() ? "its list is not confirmed" : cluster.trouble;
  for (const std::string& warning : cluster.warnings)
    if (warning.starts_with(lost_jobs_warning)) return warning;
  return "";
}

}  // namespace tidewright::control

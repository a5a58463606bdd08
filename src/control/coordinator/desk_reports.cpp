// The part of the desk that describes the cluster, its jobs and where their copies lie.
#include <fmt/format.h>

#include "control/coordinator/desk.hpp"
#include "control/health.hpp"

namespace tidewright::control {
namespace {

constexpr std::uint64_t small_job_bytes = 4 * KiB;
constexpr Duration restart_within = 10s;

}  // namespace

Error Desk::deny(JobId id) const {
  const std::optional<JobId> restored = book_.restored_from(id);
  if (!restored) return no_such_job(id);
  return {Error::Kind::bad_input, fmt::format("there is no job {} in this cluster: it was restored as job {}",
                                              job_id_text(id), job_id_text(*restored))};
}

JobStatus Desk::status_of(const Supervisor& job, const Census& census) const {
  JobStatus status = job.status(census);
  if (!status.shortage) return status;
  if (job.may_need_seeds())
    status.shortage->seed_copies = seeds_.shortfall(job.id(), job.outline(), census.now);
  if (const Safety deed = deeds_.overdue_ending(job.id()).value_or(deeds_.safety(job.id()));
      !deed.suffices(job.outline().copies))
    status.shortage->deed_copies = deed.copies;
  return status;
}

// A job that was stopped is never traced again, so its reader must know who may be about to bring more of it.
Locations Desk::locate_chunks(const Supervisor& job, const ask::Locate& question) const {
  if (job.differs()) return {};
  const Census census = nodes_.census();
  Locations locations = job.catalog().locate(question.first_shard, question.end_shard, census.view);
  if (!is_stopped(job.state())) return locations;
  // The mark has only what nodes have told, and their news may be queued behind that of other jobs.
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const NodeFacts& facts = census.nodes[node];
    if (census.view.alive(node) && facts.status.ready && facts.as_of < job.open_at())
      locations.checking[node] = census.view.members[node];
  }
  locations.may_have_more = !locations.checking.empty() || departures_.may_have_more(job);
  if (!locations.may_have_more && job.legs_missing() == 0) return locations;
  // During a backlog the answer is not confirmed, and the reader hears the living nodes themselves.
  const bool has_backlog = nodes_.any_backlog();
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const NodeFacts& facts = census.nodes[node];
    const bool may_return =
        census.view.members[node].is_expected() &&
        (outlook_.gathering || census.is_restless(node) || facts.steadiness.was_absent_before(census.now) ||
         census.now - facts.steadiness.lost_at() < restart_within);
    if (census.view.alive(node) ? facts.status.ready || has_backlog : !may_return) continue;
    locations.checking[node] = census.view.members[node];
  }
  return locations;
}

Locations Desk::locate_seeds(const ask::Locate& question) const {
  const Census census = nodes_.census();
  Locations locations = seeds_.locate(question.job, question.first_shard, question.end_shard, census);
  for (const NodeId node : deeds_.living_holders(question.job))
    locations.deeds[node] = census.view.members[node];
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && !census.nodes[node].status.ready)
      locations.checking[node] = census.view.members[node];
  return locations;
}

job::ClusterShape Desk::shape() const {
  job::ClusterShape shape{.nodes = 0,
                          .threads = 0,
                          .field_memory_bytes = ~std::uint64_t{0},
                          .particle_memory_bytes = ~std::uint64_t{0}};
  for (const membership::Member& member : nodes_.view().members) {
    if (member.standing == membership::Standing::absent || member.service == membership::Service::draining)
      continue;
    ++shape.nodes;
    shape.threads += member.threads;
    shape.field_memory_bytes = std::min(shape.field_memory_bytes, member.field_memory_bytes);
    shape.particle_memory_bytes = std::min(shape.particle_memory_bytes, member.particle_memory_bytes);
  }
  for (const membership::Member& member : nodes_.view().members) {
    if (shape.nodes == 0 || member.service == membership::Service::forgotten) continue;
    // One that has not come since the cluster restarted has told of no memory.
    shape.all_particle_memory_bytes +=
        member.particle_memory_bytes > 0 ? member.particle_memory_bytes : shape.particle_memory_bytes;
  }
  // A job's tiles and pools follow the number of nodes, so one more or less could leave all disk caches cold.
  const membership::View& view = nodes_.view();
  const auto [fewer, more] = std::minmax({shape.nodes, view.seats.dealt});
  shape.has_disk_cache = std::ranges::any_of(view.members, &membership::Member::has_disk_cache);
  if (fewer >= 3 && 3 * (more - fewer) <= view.seats.dealt && shape.has_disk_cache) {
    shape.threads = std::uint64_t{shape.threads} * view.seats.dealt / shape.nodes;
    shape.nodes = view.seats.dealt;
  }
  return shape;
}

std::string Desk::name_lost_jobs() const {
  std::set<JobId> lost = deeds_.stranded();
  for (const JobId id : book_.damaged())
    if (!deeds_.is_returning(id) && !deeds_.is_superseded(id)) lost.insert(id);
  if (lost.empty()) return "";
  return fmt::format("{}: start the nodes that hold its results, or delete it (job {}{})", lost_jobs_warning,
                     job_id_text(*lost.begin()),
                     lost.size() > 1 ? fmt::format(" and {} more", lost.size() - 1) : "");
}

ClusterStatus Desk::cluster(JobId first_job) const {
  ClusterStatus status{
      .view = nodes_.view(), .trouble = outlook_.trouble, .etcd_lacks = tenure_.members_lacking()};
  if (status.trouble.empty() && deeds_.is_any_returning())
    status.trouble = "etcd has lost jobs, or their ends, and is getting them back: some are not listed yet";
  const Census census = nodes_.census();
  if (!tenure_.has_called_roll()) status.warnings.emplace_back("etcd's members have not all answered yet");
  if (const Result<> room = JobBook::check_disks(census, small_job_bytes); !room)
    status.warnings.push_back(room.error().message);
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    NodeStatus& shown = status.nodes.emplace_back(census.nodes[node].status);
    // Whoever adds a node may stop the others as soon as it is ready, and those must know of it by then.
    // It needs a list of its own too, or with a new registry its deeds would await `forget --absent`.
    if (disks_.knows_jobs() && census.view.alive(node) && shown.disk.fault.empty())
      shown.ready &= disks_.is_listed(node) && census.nodes[node].has_synced_list;
  }
  if (!disks_.knows_jobs()) {
    if (!outlook_.registry_lost) status.trouble = disks_.trouble();
    status.knows_jobs = false;
    status.awaited = disks_.awaited();
    return status;
  }
  status.lists_all_jobs = !outlook_.registry_lost && !deeds_.is_any_returning();
  if (std::string damage = disks_.damage(); !damage.empty()) status.warnings.push_back(std::move(damage));
  if (std::string lost = name_lost_jobs(); !lost.empty()) status.warnings.push_back(std::move(lost));
  if (tenure_.held_at() <= platform_.clock.now() - fresh_for) status.deleted = book_.deleted(first_job);
  std::multimap<std::uint64_t, JobStatus> by_place;
  std::size_t bytes = 0;
  for (auto each = supervisors_.lower_bound(first_job); each != supervisors_.end(); ++each) {
    if (each->second.state() == JobState::deleted) continue;
    if (bytes >= ClusterStatus::page_bytes) {
      status.more_from = each->first;
      break;
    }
    JobStatus& job = by_place.emplace(each->second.place(), status_of(each->second, census))->second;
    job.printed.clear();
    job.mark.reset();
    bytes += job.bytes();
  }
  for (auto& [place, job] : by_place) status.jobs.push_back(std::move(job));
  return status;
}

}  // namespace tidewright::control

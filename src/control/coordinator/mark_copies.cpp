#include "control/coordinator/mark_copies.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t copies_wanted = 3, copies_min = 2, keepers_max = 8;
// Each rise is appended to a deed, and nothing compacts that.
constexpr std::uint32_t rises_max = 8192;
constexpr Duration between_rises_min = 200ms, another_keeper_after = 1s;

// On as many hosts and zones as there are.
std::vector<NodeId> keepers_of(JobId id, std::size_t count, const Census& census) {
  std::vector<NodeId> keepers;
  const auto suits = [&](NodeId node) {
    return census.nodes[node].status.disk.fault.empty() && std::ranges::count(keepers, node) == 0;
  };
  const NodeId anchor = census.ring.node_at(id);
  while (keepers.size() < count) {
    NodeId next = census.ring.next_holder(census.view, anchor, keepers, suits);
    if (next == no_node) next = census.ring.next_holder(census.view, anchor, {}, suits);
    if (next == no_node) break;
    keepers.push_back(next);
  }
  return keepers;
}

}  // namespace

void MarkCopies::report(NodeId node, JobId id, const store::Filed& filed) {
  if (filed.legs_stored == 0 && !jobs_.contains(id)) return;
  Copies& copies = jobs_[id];
  copies.highest = std::max(copies.highest, filed.legs_stored);
  copies.synced[node] = filed.doubted ? 0 : filed.legs_stored;
}

void MarkCopies::spread(const Supervisors& jobs, Nodes& nodes) {
  for (const auto& [id, job] : jobs) {
    if (job.is_open() && job.has_mark_risen()) advance(job, jobs_[id], nodes);
  }
  std::erase_if(jobs_, [&](const auto& each) {
    const auto job = jobs.find(each.first);
    if (job != jobs.end()) return job->second.catalog().is_done() || job->second.state() == JobState::deleted;
    return std::ranges::all_of(each.second.synced, [](const auto& copy) { return copy.second == 0; });
  });
}

void MarkCopies::advance(const Supervisor& job, Copies& copies, Nodes& nodes) {
  const Census census = nodes.census();
  if (census.ring.size() == 0) return;
  if (copies.sent == copies.confirmed) {
    const std::uint32_t stride = job.outline().legs() / rises_max + 1,
                        legs = job.mark().legs / stride * stride;
    if (legs <= copies.confirmed || census.now < copies.first_sent_at + between_rises_min) return;
    copies.sent = legs;
    copies.first_sent_at = copies.due = census.now;
  }
  const Duration patience = another_keeper_after + census.pace.slack;
  const auto spares = static_cast<std::size_t>((census.now - copies.first_sent_at) / patience);
  std::vector<NodeId> keepers = keepers_of(job.id(), std::min(copies_wanted + spares, keepers_max), census);
  const std::size_t have_it = std::erase_if(keepers, [&](NodeId node) {
    return copies.synced.contains(node) && copies.synced.at(node) >= copies.sent;
  });
  // A third disk that does not answer holds nothing up for long.
  if (have_it >= (keepers.empty() || spares > 1 ? copies_min : copies_wanted)) {
    copies.confirmed = copies.sent;
  } else if (census.now >= copies.due && !keepers.empty()) {
    copies.due = census.now + patience;
    nodes.send(Filing{job.id(), {.legs_stored = copies.sent}, std::move(keepers)});
  }
}

}  // namespace tidewright::control

#include "sim/trial/cut_watcher.hpp"

#include "traversal/work.hpp"

namespace tidewright::sim {
namespace {

std::map<NodeId, std::set<std::uint32_t>> members_by_node(const job::Cut& cut) {
  std::map<NodeId, std::set<std::uint32_t>> members;
  for (const auto& [member, tree] : cut.trees)
    for (const NodeId node : tree.nodes) members[node].insert(member);
  return members;
}

}  // namespace

bool CutWatcher::on_pulse(JobId id, const job::Pulse& pulse) {
  for (const auto& [member, limit] : std::exchange(limits_[id], pulse.leg_limits)) {
    const auto now = pulse.leg_limits.find(member);
    if (now != pulse.leg_limits.end() && now->second < limit) note("a leg limit fell");
  }
  const job::PoolNews& news = pulse.pools;
  if (news.pools.size() > 1) note("a job had several pools");
  for (std::uint32_t pool = 0; pool < news.joined.size(); ++pool)
    if (news.joined[pool] != pool) note("pools were joined");
  if (news.cuts.empty()) moving_.erase(id);
  bool is_any_new = false;
  for (const job::Cut& cut : news.cuts) is_any_new |= on_cut(id, cut);
  return is_any_new;
}

bool CutWatcher::on_cut(JobId id, const job::Cut& cut) {
  if (cut.version == cuts_[{id, cut.pool}].version) return false;
  const job::Cut before = std::exchange(cuts_[{id, cut.pool}], cut);
  for (const auto& [member, tree] : cut.trees) {
    if (!tree.shed.empty()) note("bricks were shed by their owners");
    if (!tree.owners.dealt.empty()) note("tiles were dealt to other nodes than their fixed owners");
    if (before.trees.contains(member) && before.trees.at(member).owners.span != tree.owners.span)
      note("a member's tiles passed to other owners");
  }
  if (before.version == 0) return false;
  compare(before, cut);
  moving_.insert(id);
  return true;
}

void CutWatcher::compare(const job::Cut& before, const job::Cut& after) {
  const auto had = members_by_node(before);
  for (const auto& [node, members] : members_by_node(after)) {
    const auto old = had.find(node);
    if (old == had.end()) continue;
    for (const std::uint32_t member : members) {
      if (old->second.contains(member)) continue;
      note(before.trees.contains(member) ? "a node passed to a member under way"
                                         : "a node passed to a member that began late");
    }
  }
}

void CutWatcher::on_work(const traversal::Work& work) {
  for (const traversal::Work::Visit& visit : work.visits) {
    Bytes room;
    const auto flags = load<job::ParticleHeader>(visit.particles.joined(room).data()).flags;
    if ((flags & job::ParticleHeader::returns) == 0) continue;
    note("particles were released again");
    if (visit.queue.stays_home) note("particles that kept getting lost were stepped at home");
    if ((flags & job::ParticleHeader::at_release) != 0 && work.kit->leg_of_window(visit.queue.window) > 0)
      note("a late release was made again");
  }
}

}  // namespace tidewright::sim

#include "control/coordinator/safety.hpp"

namespace tidewright::control {

Sites::Distance Sites::distance_of(NodeId node, const Census& census) const {
  if (census.nodes[node].etcd_room.disks > 0) return Distance::same_disk;
  return hosts_.contains(census.view.members[node].host) ? Distance::same_host : Distance::other_host;
}

// An absent node has not said whether it runs etcd, so the furthest are taken to be its unheard members.
Sites::Distance Sites::furthest_of_all(std::uint32_t members, std::uint32_t heard,
                                       const Census& census) const {
  const std::size_t unheard_members = members - std::min(members, heard);
  std::size_t off_disks = 0, off_hosts = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const membership::Member& member = census.view.members[node];
    if (member.service != membership::Service::serving) continue;
    const Distance distance = distance_of(node, census);
    off_disks += distance > Distance::same_disk ? 1 : 0;
    off_hosts += distance > Distance::same_host && !member.host.empty() ? 1 : 0;
  }
  // Under `up` all of a host's nodes share etcd's disk, so more are heard of than there are members.
  if (heard > members) off_disks = 0;
  return off_hosts > unheard_members   ? Distance::other_host
         : off_disks > unheard_members ? Distance::same_host
                                       : Distance::same_disk;
}

void Sites::survey(const Census& census) {
  const std::set<std::string> hosts = std::exchange(hosts_, {});
  const Distance furthest = std::exchange(furthest_, Distance::same_disk);
  std::uint32_t disks = 0, heard = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    if (census.nodes[node].etcd_room.disks == 0) continue;
    disks = census.nodes[node].etcd_room.disks;
    ++heard;
    hosts_.insert(census.view.members[node].host);
  }
  for (NodeId node = 0; node < census.nodes.size() && furthest_ < Distance::other_host; ++node) {
    if (census.view.stays(node) && census.nodes[node].status.disk.fault.empty())
      furthest_ = std::max(furthest_, distance_of(node, census));
  }
  furthest_of_all_ = std::max(furthest_, furthest_of_all(disks, heard, census));
  copies_like_etcd_ = std::min(disks / 2 + 1, static_cast<std::uint32_t>(census.ring.size()));
  changes_ += hosts != hosts_ || furthest != furthest_ ? 1 : 0;
}

Safety Sites::safety_of(std::span<const NodeId> sound_holders, const Census& census) const {
  return {store::count_copies(census.view, sound_holders, census.spread()),
          std::ranges::any_of(sound_holders, [&](NodeId node) { return is_distant(node, census); }),
          std::ranges::any_of(sound_holders,
                              [&](NodeId node) { return census.nodes[node].etcd_room.disks != 1; }),
          std::ranges::any_of(sound_holders,
                              [&](NodeId node) { return distance_of(node, census) >= furthest_of_all_; })};
}

}  // namespace tidewright::control

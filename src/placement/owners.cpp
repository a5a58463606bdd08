#include "placement/owners.hpp"

#include "exchange/routes.hpp"

namespace tidewright::placement {

void Owners::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
  servers_.clear();
  if (blocks_.size() > 8) blocks_.clear();
}

void Owners::set_block_sizes(const job::BlockSizes& sizes) {
  if (sizes == sizes_) return;
  sizes_ = sizes;
  servers_.clear();
  blocks_.clear();
}

const Owners::Servers& Owners::group_of(std::uint32_t member) {
  const Team team = crew_of(member);
  if (!team.includes(self_) || team.stride > 1) return servers_of(member);
  const membership::Groups groups(view_->members.size());
  const std::size_t group = groups.group_of(self_);
  const NodeId first = std::max(team.first, groups.node(group, 0));
  const std::size_t end =
      std::min<std::size_t>(team.first + team.size, groups.node(group, 0) + groups.size_of(group));
  const Team part{first, static_cast<NodeId>(end - first)};
  // The sizes fit the crew's blocks, and a group's lie elsewhere.
  return part == team ? servers_of(member) : servers_in(member, part, {});
}

const Owners::Servers& Owners::servers_in(std::uint32_t member, Team team, const job::BlockSizes& sizes) {
  const Allotment allotment = allotment_of(member);
  const auto [found, fresh] = servers_.try_emplace({allotment, team});
  Servers& servers = found->second;
  if (!fresh) return servers;

  servers.team = team;
  std::vector<Share> shares;
  for (std::size_t place = 0; place < team.size; ++place) {
    const NodeId node = team[place];
    shares.push_back({std::max<std::uint32_t>(view_->members[node].threads, 1) * allotment.part_of(node),
                      node < sizes.size() ? std::max<std::uint32_t>(sizes[node], 1) : job::even_block_size});
    if (view_->present(node)) servers.present.push_back(node);
  }
  std::vector<std::uint16_t>& blocks = blocks_[shares];
  if (blocks.empty()) blocks = cut_into_blocks(bricks_, shares);
  servers.blocks = blocks;

  servers.depleted = is_depleted(team, servers.present.size());
  if (servers.depleted) {
    servers.present.clear();
    for (NodeId node = 0; node < view_->members.size(); ++node)
      if (view_->present(node)) servers.present.push_back(node);
  }

  // Among many nodes a crowd stays within the group that it is in, and homes spread it over all groups.
  servers.circle = servers.present;
  if (servers.present.size() > exchange::all_direct_nodes_max) {
    const membership::Groups groups(view_->members.size());
    const NodeId near = team.includes(self_) ? self_ : servers.present[self_ % servers.present.size()];
    std::erase_if(servers.circle,
                  [&](NodeId node) { return groups.group_of(node) != groups.group_of(near); });
    servers.circle.resize(std::min(servers.circle.size(), circle_max));
  }
  return servers;
}

bool Owners::relies_on(std::uint32_t member, NodeId node) {
  const Servers& servers = servers_of(member);
  const Team crew = servers.team;
  if (servers.depleted || crew.includes(node)) return true;
  if (crew.size <= exchange::all_direct_nodes_max) return false;
  const membership::Groups groups(view_->members.size());  // any node of its groups may be a gateway
  return groups.group_of(node) >= groups.group_of(crew.first) &&
         groups.group_of(node) <= groups.group_of(crew[crew.size - 1]);
}

// The bricks of a node that is not present are dealt round the others.
NodeId Owners::owner(const Servers& servers, std::uint32_t member, field::BrickIndex brick) const {
  const NodeId first_choice = servers.team[servers.blocks[brick]];
  if (view_->present(first_choice)) return first_choice;
  return servers.present.empty() ? self_ : servers.present[scatter(member, brick) % servers.present.size()];
}

}  // namespace tidewright::placement

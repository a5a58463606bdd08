#include "placement/placement.hpp"

#include "placement/blocks.hpp"

namespace tidewright::placement {
namespace {

std::uint64_t mix(std::uint64_t a, std::uint64_t b) {
  std::uint64_t z = (a << 20 ^ b) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  return z ^ (z >> 31);
}

}  // namespace

Placement::Placement(const field::Bricks& bricks, const exchange::Exchange& exchange)
    : bricks_(bricks), exchange_(exchange) {}

void Placement::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
  blocks_.clear();
  threads_ = 0;
  for (NodeId node = 0; node < view_->members.size(); ++node)
    if (view_->present(node)) threads_ += view_->members[node].threads;
  threads_ = std::max(threads_, 1U);
}

const Placement::Block& Placement::blocks_of(std::uint32_t member) {
  const Team team = team_of(member, bricks_.field().members, view_->members.size());
  const auto [found, fresh] = blocks_.try_emplace(team.first);
  Block& block = found->second;
  if (!fresh) return block;

  block.team = team;
  std::vector<std::uint32_t> weights;
  for (NodeId node = team.first; team.includes(node); ++node) {
    weights.push_back(std::max<std::uint32_t>(view_->members[node].threads, 1));
    if (view_->present(node)) block.present.push_back(node);
  }
  block.owners = cut_into_blocks(bricks_, weights);
  if (block.present.empty())
    for (NodeId node = 0; node < view_->members.size(); ++node)
      if (view_->present(node)) block.present.push_back(node);
  return block;
}

// The bricks of a node that is not present are dealt round the others.
NodeId Placement::owner(std::uint32_t member, field::BrickIndex brick) {
  const Block& block = blocks_of(member);
  const NodeId first_choice = block.team.first + block.owners[brick];
  if (view_->present(first_choice)) return first_choice;
  return block.present.empty() ? self_ : block.present[mix(member, brick) % block.present.size()];
}

NodeId Placement::choose(const Parcel& parcel, const Here&) {
  const NodeId node = owner(parcel.member, parcel.brick);
  if (node == self_) return node;
  const bool room =
      exchange_.has_credit(node) && exchange_.backlog_us(node).value_or(0) < exchange::Load::full;
  return room ? node : self_;
}

}  // namespace tidewright::placement

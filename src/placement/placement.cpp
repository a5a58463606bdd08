#include "placement/placement.hpp"

#include <cmath>
#include <limits>

#include "base/knob.hpp"
#include "placement/blocks.hpp"

namespace tidewright::placement {
namespace {

constexpr std::size_t circle_max = 64;  // the bits of Stream::used
constexpr double no_room = std::numeric_limits<double>::infinity();

std::uint64_t mix(std::uint64_t a, std::uint64_t b) {
  std::uint64_t z = (a << 32 ^ b) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  return z ^ (z >> 31);
}

}  // namespace

Placement::Placement(const field::Bricks& bricks, std::uint64_t particles, const exchange::Exchange& exchange)
    : bricks_(bricks), particles_(particles), exchange_(exchange) {}

void Placement::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
  blocks_.clear();
  if (owners_.size() > 8) owners_.clear();
  double threads = 0;
  for (NodeId node = 0; node < view_->members.size(); ++node)
    if (view_->present(node)) threads += view_->members[node].threads;
  particles_per_thread_ = static_cast<double>(particles_) / std::max(threads, 1.0);
}

const Placement::Blocks& Placement::blocks_of(std::uint32_t member) {
  const Team team = team_of(member, bricks_.field().members, view_->members.size());
  const auto [found, fresh] = blocks_.try_emplace(team.first);
  Blocks& blocks = found->second;
  if (!fresh) return blocks;

  blocks.team = team;
  std::vector<std::uint32_t> weights;
  for (NodeId node = team.first; team.includes(node); ++node) {
    weights.push_back(std::max<std::uint32_t>(view_->members[node].threads, 1));
    if (view_->present(node)) blocks.present.push_back(node);
  }
  auto& owners = owners_[weights];
  if (owners.empty()) owners = cut_into_blocks(bricks_, weights);
  blocks.owners = owners;
  if (blocks.present.empty())
    for (NodeId node = 0; node < view_->members.size(); ++node)
      if (view_->present(node)) blocks.present.push_back(node);

  // In a large team a crowd stays within the group that it is in, and homes spread it over all groups.
  blocks.circle = blocks.present;
  if (blocks.present.size() > 48) {
    const membership::Groups groups(view_->members.size());
    const NodeId near = team.includes(self_) ? self_ : blocks.present[self_ % blocks.present.size()];
    std::erase_if(blocks.circle, [&](NodeId node) { return groups.group_of(node) != groups.group_of(near); });
    blocks.circle.resize(std::min(blocks.circle.size(), circle_max));
  }
  return blocks;
}

// The bricks of a node that is not present are dealt round the others.
NodeId Placement::owner(const Blocks& blocks, std::uint32_t member, field::BrickIndex brick) const {
  const NodeId first_choice = blocks.team.first + blocks.owners[brick];
  if (view_->present(first_choice)) return first_choice;
  return blocks.present.empty() ? self_ : blocks.present[mix(member, brick) % blocks.present.size()];
}

void Placement::age_streams(std::uint32_t member) {
  Streams& streams = streams_[member];
  streams.work_us /= 2;
  for (auto& [brick, stream] : streams.by_brick)
    stream = {stream.particles / 2, stream.work_us / 2, stream.cluster_work_us / 2, 0, stream.used};
  std::erase_if(streams.by_brick, [](const auto& entry) { return entry.second.particles < 0.25; });
}

Placement::Stream& Placement::note(const Blocks& blocks, const Parcel& parcel) {
  Streams& streams = streams_[parcel.member];
  if (parcel.window > streams.window) {
    streams.window = parcel.window;
    age_streams(parcel.member);
  }
  // A home sees one node's share of a crowd, and a replica one group's. A few particles prove nothing.
  Stream& stream = streams.by_brick[parcel.brick];
  double nodes_alike = 1;
  if (!parcel.from)
    nodes_alike = static_cast<double>(blocks.present.size());
  else if (owner(blocks, parcel.member, *parcel.from) != self_)
    nodes_alike = static_cast<double>(blocks.present.size()) /
                  static_cast<double>(std::max<std::size_t>(blocks.circle.size(), 1));
  stream.particles += parcel.particles;
  stream.work_us += parcel.work_us;
  stream.cluster_work_us += parcel.work_us * nodes_alike;
  streams.work_us += parcel.work_us;
  return stream;
}

Placement::Backlog Placement::backlog(NodeId node, const Here& here, double unknown_us) const {
  Backlog known = exchange_.backlog(node).value_or(Backlog{unknown_us, unknown_us});
  if (node == self_) known.now_us = static_cast<double>(here.backlog_us);
  return known;
}

// A difference of less than a batch delay is not worth a replica, whatever a round takes.
double Placement::round_us(double visit_ns) const {
  return std::max(particles_per_thread_ * visit_ns / 1000,
                  KNOB("ROUNDMIN", 0.5) * 1e6 * platform::seconds(exchange_.batch_delay()));
}

NodeId Placement::choose(const Parcel& parcel, const Here& here) {
  const Blocks& blocks = blocks_of(parcel.member);
  const NodeId first_choice = owner(blocks, parcel.member, parcel.brick);
  Stream& stream = note(blocks, parcel);

  const double true_round_us = particles_per_thread_ * here.visit_ns / 1000,
               round_us = this->round_us(here.visit_ns);
  const double all = std::max(streams_[parcel.member].work_us, true_round_us);
  const double crowd = stream.particles < KNOB("FEW", 6) ? 0 : stream.cluster_work_us / all;
  const double far_us = crowd * true_round_us > KNOB("CROWD", 1) * round_us ? no_room : 0;

  const Backlog owners = backlog(first_choice, here, far_us);
  if (owners.now_us <= round_us * KNOB("USED", 0.25)) return first_choice;
  const auto lasting_us = [](Backlog of) {
    return KNOB("NOW", 0.25) * of.now_us + (1 - KNOB("NOW", 0.25)) * of.usual_us;
  };

  const double trickle = std::max(1.0, KNOB("SHARE", 0.06) * all / stream.work_us);
  double opening_us = round_us * KNOB("OPEN", 2) * trickle;
  const double owner_now_us = std::min(owners.now_us, 1e12),
               owner_lasting_us = std::min(lasting_us(owners), 1e12);
  const std::size_t size = blocks.circle.size();
  const std::size_t first = mix(parcel.member, parcel.brick) % std::max<std::size_t>(size, 1);
  NodeId best = owners.now_us < no_room ? first_choice : self_;
  double best_gain_us = 0;
  std::uint64_t best_bit = 0;
  for (std::size_t turn = 0; turn < size; ++turn) {
    const std::size_t place = (first + turn) % size;
    const std::uint64_t bit = std::uint64_t{1} << place;
    const NodeId node = blocks.circle[place];
    if (node == first_choice) continue;
    const bool open = (stream.used & bit) != 0;
    double gain_us = open ? owner_now_us : owner_lasting_us;
    if (open)
      gain_us -= node == self_ ? 0 : round_us * KNOB("USED", 0.25);
    else if ((stream.used_before & bit) != 0)
      gain_us -= round_us * KNOB("BEFORE", 0.7) * trickle;
    else
      gain_us -= std::exchange(opening_us, opening_us + round_us * KNOB("NEXT", 0.15) * trickle);
    if (gain_us <= best_gain_us) continue;
    const Backlog its = backlog(node, here, round_us * (1 + crowd));
    gain_us -= KNOB("RATIO", 1.25) * (open ? its.now_us : std::max(its.now_us, lasting_us(its)));
    if (gain_us > best_gain_us) std::tie(best, best_gain_us, best_bit) = std::tuple(node, gain_us, bit);
  }
  stream.used |= best_bit;
  return best;
}

}  // namespace tidewright::placement

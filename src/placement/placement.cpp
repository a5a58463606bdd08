#include "placement/placement.hpp"

#include <limits>
#include <utility>

namespace tidewright::placement {
namespace {

constexpr double no_room = std::numeric_limits<double>::infinity();

// How much busier than a replica the owner must be, in rounds. The first use of a replica in each
// window costs a load, and is judged by lasting backlogs, since a passing one is not worth that.
constexpr double price_if_used = 0.25;
constexpr double price_if_used_before = 0.7;
constexpr double price_to_open = 2;
constexpr double price_to_skip = 0.15;  // each replica passed over, so that senders open the same ones
constexpr double price_to_leave = 1;    // a replica that is this node saves the hop
constexpr double replica_handicap = 1.25;

// Below this share of what a node sends, a stream's prices rise in proportion.
constexpr double trickle_share = 0.03;
// Fewer particles than this say nothing of a crowd.
constexpr double crowd_particles_min = 6;

// Once nodes have loaded their share of the field this many times over, loads grow dearer.
constexpr double loads_wanted = 2.1;
constexpr double thrift_max = 8;
// A larger team needs more replicas than that allows, and would starve if they were priced out.
constexpr NodeId thrifty_team_max = 48;

// Up to here, keeping crowds in groups gains little and loads three times as much.
constexpr NodeId small_team_max = 64;

double lasting_us(exchange::Exchange::Backlog backlog) { return (backlog.now_us + 3 * backlog.usual_us) / 4; }

}  // namespace

Placement::Placement(const field::Bricks& bricks, const job::Job& job, const exchange::Exchange& exchange)
    : bricks_(bricks), owners_(bricks, job.teams(), job.plan.crew_size), job_(job), exchange_(exchange) {}

void Placement::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  double threads = 0;
  for (NodeId node = 0; node < view->members.size(); ++node)
    if (view->present(node) || node == self) threads += std::max<int>(view->members[node].threads, 1);
  particles_per_thread_ = static_cast<double>(job_.trajectories_at_once()) / threads;
  self_ = self;
  owners_.set_view(view, self);
  crew_ = owners_.servers_of(member_served_by(self, job_.teams(), view->members.size())).team;
  share_ = std::max<int>(view->members[self].threads, 1) / threads;
}

Crowds* Placement::crowds_of(std::uint32_t member) {
  const Team team = owners_.servers_of(member).team;
  const std::uint64_t per_home = job_.seeding.count / owners_.team_of(member).size;
  if (team.size <= small_team_max || !team.includes(self_) || per_home < bricks_.count()) return nullptr;
  return &crowds_.try_emplace(member, bricks_.count(), static_cast<double>(per_home)).first->second;
}

// A difference of much less than a batch delay is not worth a replica, whatever a round takes.
double Placement::round_us(double visit_ns) const {
  return std::max(particles_per_thread_ * visit_ns / 1000,
                  platform::seconds(exchange_.batch_delay()) * 1e6 / 2);
}

void Placement::begin_window(Streams& streams, std::uint32_t window, std::uint32_t member) {
  streams.window = window;
  streams.work_us /= 2;
  for (auto& [brick, stream] : streams.by_brick)
    stream = {stream.particles / 2, stream.work_us / 2, stream.cluster_work_us / 2, 0, stream.used};
  std::erase_if(streams.by_brick, [](const auto& entry) { return entry.second.particles < 0.25; });

  const Team team = owners_.team_of(member);
  thrift_ = team.size <= thrifty_team_max
                ? std::clamp(1 + 12 * (exchange_.mean_field_loads() - loads_wanted), 1.0, thrift_max)
                : 1;
}

// A home sees one node's share of a crowd, and a replica one circle's.
double Placement::nodes_alike(const Owners::Servers& servers, const Parcel& parcel) const {
  const auto nodes = static_cast<double>(servers.present.size());
  if (!parcel.from) return nodes;
  if (servers.circle.empty() || owners_.owner(servers, parcel.member, *parcel.from) == self_) return 1;
  return nodes / static_cast<double>(servers.circle.size());
}

Placement::Backlog Placement::backlog(NodeId node, const Here& here, double unknown_us) const {
  Backlog known = exchange_.backlog(node).value_or(Backlog{unknown_us, unknown_us});
  if (node == self_) known.now_us = here.backlog_us;
  return known;
}

bool Placement::is_replica(const Owners::Servers& servers, const Stream& stream) const {
  const auto self = std::ranges::find(servers.circle, self_);
  return self != servers.circle.end() && (stream.used >> (self - servers.circle.begin()) & 1) != 0;
}

NodeId Placement::choose(const Parcel& parcel, const Here& here) {
  const Owners::Servers& servers =
      parcel.stays_in_group ? owners_.group_of(parcel.member) : owners_.servers_of(parcel.member);
  Streams& streams = streams_[parcel.member];
  if (parcel.window > streams.window) begin_window(streams, parcel.window, parcel.member);
  Stream& stream = streams.by_brick[parcel.brick];
  stream.particles += parcel.particles;
  stream.work_us += parcel.work_us;
  stream.cluster_work_us += parcel.work_us * nodes_alike(servers, parcel);
  streams.work_us += parcel.work_us;

  // An owner that we do not hear from is taken to be full if the brick seems to be a whole node's work.
  const double round = round_us(here.visit_ns), bare_round = particles_per_thread_ * here.visit_ns / 1000;
  const double all_us = std::max(streams.work_us, bare_round);
  const double crowd = stream.particles < crowd_particles_min ? 0 : stream.cluster_work_us / all_us;
  const NodeId owner = owners_.owner(servers, parcel.member, parcel.brick);
  Backlog owners = backlog(owner, here, crowd * bare_round > round ? no_room : 0);
  if (owner != self_ && is_replica(servers, stream) &&
      here.backlog_us < owners.now_us + round * price_to_leave)
    return self_;
  if (owners.now_us <= round * price_if_used) return owner;

  NodeId best = owners.now_us < no_room ? owner : self_;
  owners = {std::min(owners.now_us, 1e12), std::min(owners.usual_us, 1e12)};
  const double load_us = round * thrift_ * std::max(1.0, trickle_share * all_us / stream.work_us);
  double opening = price_to_open, best_gain_us = 0;
  std::uint64_t best_bit = 0;
  const std::uint64_t first = scatter(parcel.member, parcel.brick) >> 1;
  for (std::size_t turn = 0; turn < servers.circle.size(); ++turn) {
    const std::size_t place = (first + turn) % servers.circle.size();
    const std::uint64_t bit = std::uint64_t{1} << place;
    const NodeId node = servers.circle[place];
    if (node == owner) continue;
    const bool used = (stream.used & bit) != 0;
    double gain_us = used ? owners.now_us : lasting_us(owners);
    if (used) {
      gain_us -= round * (node == self_ ? -price_to_leave : price_if_used);
    } else if ((stream.used_before & bit) != 0) {
      gain_us -= load_us * price_if_used_before;
    } else {
      gain_us -= load_us * std::exchange(opening, opening + price_to_skip);
    }
    if (gain_us <= best_gain_us) continue;
    const Backlog its = backlog(node, here, round * (1 + crowd));
    gain_us -= replica_handicap * (used ? its.now_us : std::max(its.now_us, lasting_us(its)));
    if (gain_us > best_gain_us) std::tie(best, best_gain_us, best_bit) = std::tuple(node, gain_us, bit);
  }
  stream.used |= best_bit;
  return best;
}

}  // namespace tidewright::placement

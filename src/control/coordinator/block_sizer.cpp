#include "control/coordinator/block_sizer.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::control {
namespace {

// A team whose busiest node works for less of its time than this waits for something else.
constexpr double busy_share_min = 0.25;
// Where replicas do more of the work than this, a node's work says little of its block.
constexpr double replica_share_max = 0.25;
constexpr double excess_borne = 0.12;
// Bricks differ in their work, so a whole correction would overshoot.
constexpr double correction = 0.6;
constexpr double excess_max = 0.7;
// A node must still have room for its block.
constexpr double size_min = job::even_block_size / 4.0, size_max = job::even_block_size * 2.5;

// What two values of one sign have in common.
double lasting(double now, double before) {
  return std::clamp(now, std::min(before, 0.0), std::max(before, 0.0));
}

}  // namespace

void BlockSizer::add(NodeId node, job::Effort before, job::Effort after, double passed_s) {
  const double working_s = after.working_s - before.working_s;
  if (!(working_s >= 0 && passed_s > 0 && std::isfinite(working_s + passed_s))) return;
  if (node >= nodes_.size()) nodes_.resize(node + 1);
  nodes_[node].working_s += working_s;
  nodes_[node].as_replica_s += after.as_replica_s - before.as_replica_s;
  nodes_[node].passed_s += passed_s;
}

void BlockSizer::review(const membership::View& view) {
  const std::size_t nodes = view.members.size();
  nodes_.resize(nodes);
  if (sizes_.size() != nodes) sizes_.clear();  // the teams have changed
  if (teams_ < nodes)
    for (std::uint32_t member = 0; member < teams_; ++member)
      review(placement::allotment_of(member, teams_, nodes).core(), view);
  for (Node& node : nodes_) node = {.excess = node.excess};
}

void BlockSizer::review(placement::Team team, const membership::View& view) {
  std::map<NodeId, double> shares;
  double sum = 0, most = 0, as_replicas = 0;
  for (std::size_t place = 0; place < team.size; ++place) {
    const Node& node = nodes_[team[place]];
    if (!view.present(team[place]) || node.passed_s == 0) continue;
    const double share = shares[team[place]] = node.working_s / node.passed_s;
    sum += share;
    as_replicas += node.as_replica_s / node.passed_s;
    most = std::max(most, share);
  }
  if (most < busy_share_min) return;
  if (as_replicas > replica_share_max * sum) return even_out(team);

  const double mean = sum / static_cast<double>(shares.size());
  std::map<NodeId, double> wanted;
  double worst = 0, before = 0, after = 0;
  for (const auto& [id, share] : shares) {
    const double now = std::clamp(std::log(share / mean), -excess_max, excess_max);
    const double excess = lasting(now, std::exchange(nodes_[id].excess, now));
    const double size = sizes_.empty() ? job::even_block_size : sizes_[id];
    worst = std::max(worst, excess);
    before += size;
    after += wanted[id] = size * std::exp(-correction * excess);
  }
  if (worst <= excess_borne) return;
  sizes_.resize(nodes_.size(), job::even_block_size);
  for (const auto& [id, size] : wanted)
    sizes_[id] =
        static_cast<std::uint8_t>(std::lround(std::clamp(size * before / after, size_min, size_max)));
}

// Half way, since the crowd may pass.
void BlockSizer::even_out(placement::Team team) {
  for (std::size_t place = 0; place < team.size; ++place) {
    const NodeId id = team[place];
    nodes_[id].excess = 0;
    if (!sizes_.empty()) sizes_[id] = job::even_block_size + (sizes_[id] - job::even_block_size) / 2;
  }
}

}  // namespace tidewright::control

#include "control/coordinator/starvation.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

// Of the median efficiency. The network and the loop of such a machine suffer more than its tasks.
constexpr double sound = 0.85, starved = 0.55;
constexpr double weight_min = 0.15;
constexpr std::size_t nodes_per_starved_min = 6;  // the others have memory for only a little more

// Seconds of stepping since a node's return: to renew its efficiency, and to clear its record.
constexpr double telling_s = 0.4, clearing_s = 10;
constexpr Duration hold_min = 20s, hold_max = 160s;

// The least efficient of the nodes, least first, each with its part of the median's efficiency.
std::vector<std::pair<double, NodeId>> least_efficient(const membership::View& view,
                                                       std::span<const NodeFacts> nodes) {
  std::vector<std::pair<double, NodeId>> measured;
  for (NodeId node = 0; node < nodes.size(); ++node)
    if (const double efficiency = nodes[node].status.time_spent.efficiency;
        efficiency > 0 && view.alive(node))
      measured.emplace_back(efficiency, node);
  std::ranges::sort(measured);
  const double median = measured.empty() ? 1 : measured[measured.size() / 2].first;
  measured.resize(measured.size() / nodes_per_starved_min);
  for (auto& [efficiency, node] : measured) efficiency /= median;
  return measured;
}

}  // namespace

std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes) {
  std::vector<double> weights(view.members.size(), 1);
  for (const auto& [part, node] : least_efficient(view, nodes))
    weights[node] = std::clamp((part - starved) / (sound - starved), weight_min, 1.0);
  return weights;
}

void Starvation::review(const membership::View& view, std::span<const NodeFacts> nodes, Duration now) {
  nodes_.resize(nodes.size());
  std::vector<std::optional<double>> parts(nodes.size());
  for (const auto& [part, node] : least_efficient(view, nodes)) parts[node] = part;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    Node& node = nodes_[id];
    const membership::Member& member = view.members[id];
    if (node.incarnation != member.incarnation) node = {member.incarnation};
    const double stepping = nodes[id].status.time_spent.stepping / std::max<int>(member.threads, 1);
    if (node.until) {
      node.stepping_at_return = stepping;
      if (now >= *node.until || !parts[id]) node.until.reset();  // others may now be worse
    } else if (const double tried_s = stepping - node.stepping_at_return;
               tried_s >= telling_s && parts[id].value_or(1) < starved) {
      node.hold = std::clamp(tried_s < clearing_s ? 2 * node.hold : 0s, hold_min, hold_max);
      node.until = now + node.hold;
    }
  }
}

}  // namespace tidewright::control

#include "control/coordinator/starvation.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

// Of the median efficiency. The network and the loop of such a machine suffer more than its tasks.
constexpr double sound = 0.85, starved = 0.5;
constexpr double weight_min = 0.2;
constexpr std::size_t nodes_per_starved_min = 8;  // the others have memory for only a little more

}  // namespace

std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes) {
  std::vector<std::pair<double, NodeId>> measured;
  for (NodeId node = 0; node < nodes.size(); ++node)
    if (const double efficiency = nodes[node].status.time_spent.efficiency;
        efficiency > 0 && view.alive(node))
      measured.emplace_back(efficiency, node);
  std::ranges::sort(measured);
  std::vector<double> weights(view.members.size(), 1);
  for (const auto& [efficiency, node] : std::span(measured).first(measured.size() / nodes_per_starved_min)) {
    const double part = efficiency / measured[measured.size() / 2].first;
    weights[node] = std::clamp((part - starved) / (sound - starved), weight_min, 1.0);
  }
  return weights;
}

}  // namespace tidewright::control

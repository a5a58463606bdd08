#include "control/coordinator/starvation.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

// Of the median efficiency. The network and the loop of such a machine suffer more than its tasks.
constexpr double sound = 0.85, weak = 0.55;
// Above this, cuts give a machine less. To give it nothing moves its tiles, whose heirs must read them again.
constexpr double starved = 1.0 / 3;
constexpr double weight_min = 0.15;
constexpr double coordinators_weight = 1e-3;      // a home only if no other node can be
constexpr std::size_t nodes_per_starved_min = 6;  // the others have memory for only a little more

// Seconds of stepping since a node's return: to renew its efficiency, and to clear its record.
constexpr double telling_s = 0.4, clearing_s = 10;
constexpr Duration hold_min = 20s, hold_max = 160s;
constexpr Duration returns_every = 10s;  // since each return takes a cut
constexpr double worse_pace = 0.8;       // of a held node's, to take its place

// The nodes whose efficiency is known, least first, each with its part of the median's.
std::vector<std::pair<double, NodeId>> by_efficiency(const membership::View& view,
                                                     std::span<const NodeFacts> nodes) {
  std::vector<std::pair<double, NodeId>> measured;
  for (NodeId node = 0; node < nodes.size(); ++node)
    if (const double efficiency = nodes[node].status.time_spent.efficiency;
        efficiency > 0 && view.alive(node))
      measured.emplace_back(efficiency, node);
  std::ranges::sort(measured);
  const double median = measured.empty() ? 1 : measured[measured.size() / 2].first;
  for (auto& [efficiency, node] : measured) efficiency /= median;
  return measured;
}

}  // namespace

std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes) {
  std::vector<double> weights(view.members.size(), 1);
  const auto efficiencies = by_efficiency(view, nodes);
  for (const auto& [part, node] : std::span(efficiencies).first(efficiencies.size() / nodes_per_starved_min))
    weights[node] = std::clamp((part - weak) / (sound - weak), weight_min, 1.0);
  if (view.only_coordinates(view.coordinator)) weights[view.coordinator] = coordinators_weight;
  return weights;
}

void Starvation::hold(Node& node, double pace, std::size_t held_max, Duration now) {
  std::vector<Node*> held;
  for (Node& other : nodes_)
    if (other.until) held.push_back(&other);
  if (held.size() >= held_max) {
    const auto best = std::ranges::max_element(held, {}, &Node::pace);
    if (best == held.end() || pace > worse_pace * (*best)->pace) return;
    (*best)->until.reset();
  }
  node.pace = pace;
  node.hold = std::clamp(node.tried_s < clearing_s ? 2 * node.hold : 0s, hold_min, hold_max);
  node.until = (now + node.hold) / returns_every * returns_every + returns_every;
  node.tried_s = 0;
}

void Starvation::review(const membership::View& view, std::span<const NodeFacts> nodes, Duration now) {
  nodes_.resize(nodes.size());
  for (NodeId id = 0; id < nodes.size(); ++id) {
    Node& node = nodes_[id];
    const membership::Member& member = view.members[id];
    // A node whose relays are lost may be called absent for a moment, and its host is no better for that.
    const bool has_gone = !view.alive(id) && now - nodes[id].steadiness.lost_at() > repair_grace;
    if (node.incarnation != member.incarnation || has_gone) node = {member.incarnation};
    const double stepped_s = nodes[id].status.time_spent.stepping;
    const double more_s = std::max(stepped_s - std::exchange(node.stepped_s, stepped_s), 0.0);
    node.tried_s = node.until ? 0 : node.tried_s + more_s / std::max<unsigned>(member.threads, 1);
    if (node.until && now >= *node.until) node.until.reset();
  }
  const auto efficiencies = by_efficiency(view, nodes);
  for (const auto& [pace, id] : efficiencies)
    if (Node& node = nodes_[id]; !node.until && node.tried_s >= telling_s && pace < starved)
      hold(node, pace, efficiencies.size() / nodes_per_starved_min, now);
}

}  // namespace tidewright::control

#include "control/coordinator/starvation.hpp"
#include "base/tune.hpp"

#include <algorithm>

namespace tidewright::control {
namespace {

// Of the median efficiency. The network and the loop of such a machine suffer more than its tasks.
constexpr double sound = 0.85, starved = 0.55;
constexpr double weight_min = 0.15;
constexpr double coordinators_weight = 1e-3;  // a home only if no other node can be
constexpr std::size_t nodes_per_starved_min = 6;  // the others have memory for only a little more

// Seconds of stepping since a node's return: to renew its efficiency, and to clear its record.
constexpr double telling_s = 0.4, clearing_s = 10;
constexpr Duration hold_min = 20s, hold_max = 160s;
constexpr Duration returns_every = 10s;  // since each return takes a cut
constexpr double full_loop_share = 0.8, loop_memory_s = 0.7;
constexpr double worse_pace = 0.8;  // of a held node's, to take its place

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
    weights[node] = std::clamp((part - starved) / (sound - starved), weight_min, 1.0);
  if (view.only_coordinates(view.coordinator) && tune("spare", 1)) weights[view.coordinator] = coordinators_weight;
  return weights;
}

void Starvation::Node::note(const job::TimeSpent& now, unsigned threads) {
  const job::TimeSpent before = std::exchange(spent, now);
  const double passed_s = (now.all() - before.all()) / threads;
  if (passed_s <= 0) return;
  loop_share = (loop_memory_s * loop_share + now.messaging - before.messaging) / (loop_memory_s + passed_s);
  tried_s = until ? 0 : tried_s + (now.stepping - before.stepping) / threads;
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
  std::vector<double> loop_shares;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    Node& node = nodes_[id];
    const membership::Member& member = view.members[id];
    // A node whose relays are lost may be called absent for a moment, and its host is no better for that.
    const bool has_gone = !view.alive(id) && now - nodes[id].steadiness.lost_at() > repair_grace;
    if (node.incarnation != member.incarnation || has_gone) node = {member.incarnation};
    node.note(nodes[id].status.time_spent, std::max<unsigned>(member.threads, 1));
    if (node.until && now >= *node.until) node.until.reset();
    if (view.present(id) && node.spent.efficiency > 0) loop_shares.push_back(node.loop_share);
  }
  if (loop_shares.empty()) return;
  const auto median = loop_shares.begin() + std::ssize(loop_shares) / 2;
  std::ranges::nth_element(loop_shares, median);

  const auto efficiencies = by_efficiency(view, nodes);
  for (const auto& [part, id] : efficiencies) {
    Node& node = nodes_[id];
    // A sound machine's loop is full only of hot wind, which would fill its heir's as well.
    const bool is_swamped = tune("swamp", 0) && node.loop_share > full_loop_share && part < sound;
    const double pace = std::min(part, is_swamped ? *median / node.loop_share : 1);
    if (!node.until && node.tried_s >= telling_s && pace < tune("starved", 0.4))
      hold(node, pace, efficiencies.size() / nodes_per_starved_min, now);
  }
}

}  // namespace tidewright::control

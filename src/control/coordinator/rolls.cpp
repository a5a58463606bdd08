#include "control/coordinator/rolls.hpp"

#include <algorithm>

namespace tidewright::control {

using Stage = job::Roll::Stage;

// A node that has not reported on the job may have particles all the same, until it has answered a pulse.
bool Rolls::is_finished(const Call& call, Nodes nodes, const Census& census) const {
  return std::ranges::all_of(nodes, [&](NodeId node) {
    if (!census.view.alive(node)) return true;
    const auto report = reports_.find(node);
    return census.nodes[node].as_of >= call.stage_began_at &&
           (report == reports_.end() ||
            (report->second.number == call.roll.number && report->second.finished == call.roll.stage));
  });
}

bool Rolls::is_wanted(Nodes nodes, const membership::View& view) const {
  return std::ranges::any_of(nodes, [&](NodeId node) {
    const auto report = reports_.find(node);
    return report != reports_.end() && view.alive(node) &&
           (report->second.wants_another || !report->second.given_up.empty());
  });
}

bool Rolls::is_due(const Call& call, Nodes nodes, const Census& census) const {
  return call.roll.stage == Stage::none ? is_wanted(nodes, census.view) : is_finished(call, nodes, census);
}

bool Rolls::is_due(const Census& census, const placement::Pools& pools) const {
  for (std::uint32_t pool = 0; pool < std::min<std::size_t>(pools.count(), calls_.size()); ++pool)
    if (is_due(calls_[pool], pools[pool].nodes, census)) return true;
  return false;
}

// The number must differ from any that an earlier coordinator gave, and no two have the same view.
job::Roll Rolls::begin(Nodes nodes, const membership::View& view) {
  job::Roll roll{static_cast<std::uint32_t>((view.version + ++begun_) * 0x9e3779b97f4a7c15 >> 32) | 1,
                 Stage::note};
  for (const NodeId node : nodes) {
    if (!view.alive(node) || !reports_.contains(node)) continue;
    for (const std::uint32_t shard : reports_.at(node).given_up) roll.former_homes.push_back({shard, node});
  }
  std::ranges::sort(roll.former_homes);
  return roll;
}

std::vector<job::Roll> Rolls::for_pulse(const Census& census, const placement::Pools& pools) {
  if (calls_.size() != pools.count()) calls_.assign(pools.count(), {});
  std::vector<job::Roll> rolls;
  for (std::uint32_t pool = 0; pool < pools.count(); ++pool) {
    Call& call = calls_[pool];
    if (is_due(call, pools[pool].nodes, census)) advance(call, pools[pool].nodes, census);
    rolls.emplace_back(call.roll).are_absent_replaced = placed_in_view_ == census.view.version;
  }
  return rolls;
}

void Rolls::advance(Call& call, Nodes nodes, const Census& census) {
  call.stage_began_at = census.now;
  job::Roll& roll = call.roll;
  if (roll.stage == Stage::note || roll.stage == Stage::answer) {
    roll.stage = roll.stage == Stage::note ? Stage::answer : Stage::close;
  } else {
    roll = is_wanted(nodes, census.view) ? begin(nodes, census.view) : job::Roll{roll.number};
  }
}

}  // namespace tidewright::control

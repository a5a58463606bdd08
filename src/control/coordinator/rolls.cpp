#include "control/coordinator/rolls.hpp"

#include <algorithm>

namespace tidewright::control {

using Stage = job::Roll::Stage;

// A node that has not reported on the job may have particles all the same, until it has answered a pulse.
bool Rolls::is_finished(const Census& census) const {
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && census.nodes[node].as_of < stage_began_at_) return false;
  return std::ranges::all_of(reports_, [&](const auto& entry) {
    const auto& [node, report] = entry;
    return !census.view.alive(node) || (report.number == roll_.number && report.finished == roll_.stage);
  });
}

bool Rolls::is_wanted(const membership::View& view) const {
  return std::ranges::any_of(reports_, [&](const auto& entry) {
    return view.alive(entry.first) && (entry.second.wants_another || !entry.second.given_up.empty());
  });
}

bool Rolls::is_due(const Census& census) const {
  return roll_.stage == Stage::none ? is_wanted(census.view) : is_finished(census);
}

// The number must differ from any that an earlier coordinator gave, and no two have the same view.
void Rolls::begin(const membership::View& view) {
  roll_ = {static_cast<std::uint32_t>((view.version + roll_.number) * 0x9e3779b97f4a7c15 >> 32) | 1,
           Stage::note};
  for (const auto& [node, report] : reports_)
    for (const std::uint32_t shard : report.given_up)
      if (view.alive(node)) roll_.former_homes.push_back({shard, node});
  std::ranges::sort(roll_.former_homes);
}

const job::Roll& Rolls::for_pulse(const Census& census) {
  if (is_due(census)) advance(census);
  roll_.are_absent_replaced = placed_in_view_ == census.view.version;
  return roll_;
}

void Rolls::advance(const Census& census) {
  stage_began_at_ = census.now;
  if (roll_.stage == Stage::note || roll_.stage == Stage::answer) {
    roll_.stage = roll_.stage == Stage::note ? Stage::answer : Stage::close;
  } else if (is_wanted(census.view)) {
    begin(census.view);
  } else {
    roll_ = {roll_.number};
  }
}

}  // namespace tidewright::control

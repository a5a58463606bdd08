// The part of the supervisor that decides which nodes take part in a job.
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {
namespace {

// The forecast also sees a job that waits for its wind, or seeds slowly. But a fault or a slow start misleads
// it, so it counts late, and for less.
constexpr Duration forecast_heeded_after = 30s;
constexpr double forecast_weight = 0.25;

}  // namespace

void Supervisor::allot(const Census& census, std::span<const job::Sector> others) {
  if (!is_narrow()) return;
  double left_s = division_.stepping_left_s(census.view);
  if (headway_.run_for() > forecast_heeded_after) {
    left_s = std::max(
        left_s, forecast_weight * forecast_.seconds_left().value_or(platform::seconds(headway_.still_for())));
  }
  const auto is_unfit = [this](NodeId node) { return unfit_.is_left_out(node); };
  const char* reason = allotment_.review(census, others, {is_unfit, left_s});
  if (reason == nullptr) return;
  division_.set_sector(allotment_.sector());
  log_.info("job {}: runs on {} of {} nodes, since {}", job_id_text(id()),
            division_.pools(census.view).all().nodes.size(), census.view.members.size(), reason);
}

bool Supervisor::is_meant_for(NodeId node, const membership::View& view) {
  return allotment_.sector() && (allotment_.sector()->is_whole() || division_.pools(view).all().has(node));
}

// A node that has yet to report may have started it under an earlier coordinator. One that has lost its seat
// keeps it, since it may still have shards and particles.
bool Supervisor::concerns(NodeId node, const Census& census) {
  return is_meant_for(node, census.view) || has_started(node) || census.nodes[node].as_of == 0s;
}

bool Supervisor::have_all_started(const membership::View& view) {
  return !allotment_.sector() || std::ranges::all_of(division_.pools(view).all().nodes, [&](NodeId node) {
    return !view.alive(node) || has_started(node);
  });
}

Census Supervisor::for_placement(Census census) {
  if (is_narrow()) census.sector = &division_.pools(census.view).all().nodes;
  return unfit_.apply_to(census);
}

}  // namespace tidewright::control

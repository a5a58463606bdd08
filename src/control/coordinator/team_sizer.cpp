#include "control/coordinator/team_sizer.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidewright::control {
namespace {

using placement::Allotment;

// A move must promise to save this share of the time that is left.
constexpr double gain_min = 0.1;
// Shares of the run: what is not yet judged by, and what is remembered.
constexpr double warm_up = 0.1, memory = 0.3;
constexpr double trust = 0.3;
constexpr double saving = 2;
constexpr double settle = 3;
// The last stragglers wait for letters, and more nodes would not help them.
constexpr double team_ratio_max = 4;

double threads_of(NodeId node, const membership::View& view) {
  return view.present(node) ? std::max<int>(view.members[node].threads, 1) : 0;
}

double threads_in(Allotment allotment, const membership::View& view) {
  double threads = 0;
  const placement::Team team = allotment.team();
  for (std::size_t place = 0; place < team.size; ++place)
    threads += threads_of(team[place], view) * allotment.part_of(team[place]) / Allotment::whole;
  return threads;
}

// Cuts the row of nodes so that each member has these threads.
job::TeamBorders cut(std::span<const double> wanted, const membership::View& view) {
  job::TeamBorders borders{0};
  NodeId node = 0;
  double beyond = 0;  // threads given out, counted from the start of `node`
  for (const double threads : wanted.first(wanted.size() - 1)) {
    beyond += threads;
    for (; node + 1U < view.members.size() && beyond >= threads_of(node, view); ++node)
      beyond -= threads_of(node, view);
    const double place = node + beyond / std::max(threads_of(node, view), 1.0);
    borders.push_back(static_cast<std::uint32_t>(place * Allotment::whole));
  }
  borders.push_back(view.members.size() * Allotment::whole);
  return borders;
}

}  // namespace

void TeamSizer::Member::advance(double to, double cost) {
  cost_since += cost;
  if (to <= progress) return;
  const double gained = to - std::exchange(progress, to), kept = std::exp(-gained / memory);
  recent_cost = recent_cost * kept + std::exchange(cost_since, 0);
  recent_progress = recent_progress * kept + gained;
}

// Half of what it has lately cost more than others is taken for chance.
double TeamSizer::Member::cost_left(double usual_cost) const {
  const double own = recent_progress > 0 ? recent_cost / recent_progress : usual_cost;
  return (1 - progress) * usual_cost * std::pow(std::clamp(own / usual_cost, 0.1, 10.0), trust);
}

void TeamSizer::review(std::span<const double> progress, const membership::View& view, Duration now,
                       Duration settling) {
  if (std::exchange(nodes_, view.members.size()) != nodes_) {
    borders_.clear();
    reviewed_at_ = moved_at_ = now;
    for (std::size_t member = 0; member < members_.size(); ++member) members_[member] = {progress[member]};
  }
  const double passed_s = platform::seconds(now - std::exchange(reviewed_at_, now));
  std::vector<double> threads;
  double cost = 0, gained = 0;
  for (std::uint32_t number = 0; number < members_.size(); ++number) {
    threads.push_back(threads_in(placement::allotment_of(number, members_.size(), nodes_, borders_), view));
    Member& member = members_[number];
    member.advance(progress[number], threads.back() * passed_s);
    cost += member.recent_cost;
    gained += member.recent_progress;
  }
  const double all_threads = threads_in({0, static_cast<std::uint32_t>(nodes_ * Allotment::whole)}, view);
  const bool same_nodes = all_threads == threads_when_moved_;
  if (gained < warm_up * members_.size() || cost <= 0 || all_threads == 0) return;
  if (now - moved_at_ < (same_nodes ? settle : 1) * settling) return;

  std::vector<double> left;
  for (const Member& member : members_) left.push_back(member.cost_left(cost / gained));
  std::vector<double> wanted = left;
  const double least = std::ranges::max(left) / team_ratio_max;
  if (least <= 0) return;
  for (double& each : wanted) each = std::max(each, least);
  const double sum = std::accumulate(wanted.begin(), wanted.end(), 0.0);
  double as_now_s = 0;
  for (std::size_t member = 0; member < members_.size(); ++member) {
    as_now_s = std::max(as_now_s, left[member] / std::max(threads[member], 1e-3));
    wanted[member] *= all_threads / sum;
  }
  const double saved_s = as_now_s - sum / all_threads;
  if (saved_s < gain_min * as_now_s || saved_s < saving * platform::seconds(settling)) return;
  borders_ = cut(wanted, view);
  moved_at_ = now;
  threads_when_moved_ = all_threads;
}

}  // namespace tidewright::control

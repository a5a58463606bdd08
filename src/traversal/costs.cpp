#include "traversal/costs.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::traversal {
namespace {

constexpr double kept_each_beat = 0.7, spent_ns_min = 1000;
// Costs are forgotten as more is stepped, and not as time passes. A node that waits steps only stragglers,
// which are many times dearer, and would soon take that for the cost of all.
constexpr double member_memory_ns = 2e9, brick_memory_ns = 50e6;
constexpr double particles_assumed = 64;  // at the member's usual cost, since a few say little of a brick
constexpr float chance_ratio = 3;
// Only costly physics makes a long visit's steps this dear. But any one visit may have stalled.
constexpr double telling_steps_min = 200, costly_visit_ns_min = 500e3, costly_step_ns_min = 500;
constexpr double costly_over_cheapest_min = 16;
constexpr std::uint32_t costly_visits_proven = 8;
constexpr double cheapest_rise = 1.002;  // at each visit that is dearer
constexpr double costly_share_min = 0.25;
constexpr std::size_t bricks_remembered = 4096;  // beyond these, only the ones that were stepped in lately
constexpr float visit_ns_min = 20;

// Merges neighbours in the list until each entry has about an equal part of the work, or is a single brick.
void thin_out(std::vector<job::MemberWork::Brick>& bricks, std::size_t count_max) {
  double left_s = 1e-30, spent_s = 1e-30;
  for (const auto& brick : bricks) left_s += brick.left_s, spent_s += brick.spent_s;
  const double part = bricks.size() > count_max ? 2.0 / static_cast<double>(count_max) : 0;

  std::vector<job::MemberWork::Brick> merged;
  double gathered = part, heaviest = 0;
  for (const auto& brick : bricks) {
    const double weight = brick.left_s / left_s + brick.spent_s / spent_s;
    if (gathered >= part || weight >= part) {
      merged.emplace_back();
      gathered = heaviest = 0;
    }
    gathered += weight;
    if (weight >= heaviest) merged.back().brick = brick.brick, heaviest = weight;
    merged.back().left_s += brick.left_s;
    merged.back().spent_s += brick.spent_s;
  }
  bricks = std::move(merged);
}

void keep_heaviest(job::MemberWork& work, std::size_t count_max) {
  std::ranges::stable_sort(work.bricks, std::greater(), &job::MemberWork::Brick::left_s);
  for (; !work.bricks.empty() && (work.bricks.size() > count_max || work.bricks.back().left_s == 0);
       work.bricks.pop_back()) {
    work.rest.left_s += work.bricks.back().left_s;
    work.rest.spent_s += work.bricks.back().spent_s;
  }
}

// Takes the bricks that lie at equal intervals of the work. Each stands for its intervals.
void sample(std::vector<job::MemberWork::Brick>& bricks, std::size_t count, double phase) {
  double interval = 1e-30;
  for (const auto& brick : bricks) interval += brick.left_s / static_cast<double>(count);
  for (auto& brick : bricks) {
    double intervals = 0;
    phase = std::modf(phase + brick.left_s / interval, &intervals);
    brick.left_s = static_cast<float>(intervals * interval);
  }
  std::erase_if(bricks, [](const auto& brick) { return brick.left_s == 0; });
}

}  // namespace

Costs::Cost Costs::measured(std::uint32_t member, field::BrickIndex brick) const {
  const auto found = bricks_.find(key_of(member, brick));
  return found == bricks_.end() ? Cost{} : found->second.cost;
}

Costs::Cost Costs::of(std::uint32_t member, field::BrickIndex brick) const {
  if (const Cost cost = measured(member, brick); cost.visit_ns > 0) return cost;
  return mean_of(member);
}

Costs::Cost Costs::mean_of(std::uint32_t member) const {
  const auto found = members_.find(member);
  return found == members_.end() ? Member{}.usual : found->second.usual;
}

void Costs::hear(std::uint32_t member, field::BrickIndex brick, Cost cost) {
  if (cost.visit_ns >= visit_ns_min && cost.visit_ns < 1e12F && cost.step_ns > 0 && cost.step_ns < 1e12F)
    bricks_.try_emplace(key_of(member, brick), Brick{cost});
}

Costs::Cost Costs::Totals::cost() const {
  return {std::max(static_cast<float>(ns / particles), visit_ns_min),
          std::max(static_cast<float>(ns / steps), 1e-3F)};
}

float Costs::usual_step_ns(std::uint32_t member) const {
  const auto all = members_.find(member);
  return all == members_.end() ? Member{}.plain_step_ns : all->second.plain_step_ns;
}

float Costs::proven_step_ns(std::uint32_t member, field::BrickIndex brick) const {
  const float usual = usual_step_ns(member);
  const auto found = bricks_.find(key_of(member, brick));
  const bool is_proven = found != bricks_.end() && (found->second.all_ns >= 4 * brick_memory_ns ||
                                                    found->second.costly_visits >= costly_visits_proven);
  return is_proven && found->second.cost.step_ns > chance_ratio * usual ? found->second.cost.step_ns : usual;
}

float Costs::lasting_step_ns(std::uint32_t member, field::BrickIndex brick) const {
  const float usual = mean_of(member).step_ns;
  const float own = of(member, brick).step_ns;
  return own > chance_ratio * usual || usual > chance_ratio * own ? own : usual;
}

void Costs::note_visit(std::uint32_t member, field::BrickIndex brick, double particles, double steps,
                       double ns) {
  if (steps == 0) return;
  stepped_s_ += ns / 1e9;
  Member& all = members_[member];
  all.lately_steps += steps;
  all.lasting.add({ns, steps, particles}, member_memory_ns);
  all.usual = all.lasting.cost();

  Brick& known = bricks_.try_emplace(key_of(member, brick), Brick{all.usual}).first->second;
  if (known.lasting.ns == 0) {
    const double visits_ns = particles_assumed * known.cost.visit_ns;
    known.lasting = {visits_ns, visits_ns / known.cost.step_ns, particles_assumed};
  }
  known.lately_ns += ns;
  known.all_ns += ns;
  known.lasting.add({ns, steps, particles}, brick_memory_ns);
  known.cost = known.lasting.cost();

  if (steps >= telling_steps_min) {
    all.cheapest_step_ns = std::min(all.cheapest_step_ns * cheapest_rise, std::max(ns / steps, 1.0));
    const double costly_step_ns =
        std::max(costly_over_cheapest_min * all.cheapest_step_ns, costly_step_ns_min);
    if (ns >= costly_visit_ns_min && ns / steps > costly_step_ns) {
      ++known.costly_visits;
      return;
    }
    // The first visits were costly, when there was nothing to compare them with.
    if (all.plain_step_ns > costly_step_ns && all.plain.steps >= telling_steps_min) all.plain = {};
  }
  all.plain.add({ns, steps, particles}, member_memory_ns);
  all.plain_step_ns = all.plain.cost().step_ns;
}

bool Costs::is_busy_with_costly_bricks() const {
  double all_ns = 0, costly_ns = 0;
  for (const auto& [key, brick] : bricks_) {
    all_ns += brick.lately_ns;
    if (brick.costly_visits >= costly_visits_proven &&
        brick.cost.step_ns > chance_ratio * usual_step_ns(key >> 32))
      costly_ns += brick.lately_ns;
  }
  return costly_ns > costly_share_min * all_ns;
}

void Costs::Totals::add(const Totals& more, double memory_ns) {
  const double kept = memory_ns / (memory_ns + more.ns);
  *this = {kept * ns + more.ns, kept * steps + more.steps, kept * particles + more.particles};
}

void Costs::age() {
  for (auto& [key, brick] : bricks_) brick.lately_ns *= brick.lately_ns < spent_ns_min ? 0 : kept_each_beat;
  if (bricks_.size() > bricks_remembered)
    boost::unordered::erase_if(bricks_, [](const auto& entry) { return entry.second.lately_ns == 0; });
  for (auto& [member, all] : members_) {
    all.lately_steps *= kept_each_beat;
    all.hops *= kept_each_beat;
  }
}

void Costs::complete(std::map<std::uint32_t, job::MemberWork>& members, Summary summary,
                     std::size_t bricks_max, double phase) const {
  for (const auto& [key, brick] : bricks_)
    if (brick.lately_ns > 0)
      members[key >> 32].bricks.push_back(
          {static_cast<field::BrickIndex>(key), 0, static_cast<float>(brick.lately_ns / 1e9)});
  for (auto& [member, work] : members) {
    if (const auto all = members_.find(member); all != members_.end()) {
      work.steps = static_cast<float>(all->second.lately_steps);
      work.hops = static_cast<float>(all->second.hops);
    }
    std::ranges::stable_sort(work.bricks, {}, &job::MemberWork::Brick::brick);
    std::vector<job::MemberWork::Brick> summed;
    for (const auto& brick : work.bricks) {
      if (summed.empty() || summed.back().brick != brick.brick) summed.push_back({brick.brick});
      summed.back().left_s += brick.left_s;
      summed.back().spent_s += brick.spent_s;
    }
    work.bricks = std::move(summed);
    const std::size_t count_max = std::max<std::size_t>(bricks_max / members.size(), 4);
    if (summary == Summary::merged)
      thin_out(work.bricks, count_max);
    else if (work.unplaced && work.bricks.size() > count_max)
      sample(work.bricks, count_max, phase);
    else
      keep_heaviest(work, count_max);
  }
}

}  // namespace tidewright::traversal

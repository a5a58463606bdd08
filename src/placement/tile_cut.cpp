#include "placement/tile_cut.hpp"

#include <algorithm>
#include <cmath>

#include "placement/members.hpp"
#include "placement/owners.hpp"
#include "placement/spans.hpp"

namespace tidewright::placement {
namespace {

// Of the cost of getting a brick from another node: what the owner spends on reading it, and what each of
// the two spends on sending it.
constexpr double reading_share = 0.25, sending_share = 0.5;
// A tile's new owner reads several snapshots again. So only this much of the wind may move.
constexpr double movable_max = 0.08, movable_each_window = 0.002;
constexpr std::uint32_t windows_worth_a_move = 10;
constexpr double stepping_share_min = 0.9;

double sane(float seconds) { return std::isfinite(seconds) && seconds > 0 ? seconds : 0; }

double median_of(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void TileCutter::add(NodeId node, const job::Workload& workload) {
  shares_wind_ |= workload.shares_wind;
  for (const auto& [member, work] : workload.members) {
    if (!(work.particles > 0)) continue;
    Member& its = work_[member];
    windows_left_ = std::max(windows_left_, work.windows_left);
    const double step_ns = its.steps_ns.emplace_back(std::max(sane(work.step_ns), 1e-3));
    for (const job::MemberWork::Brick& brick : work.bricks)
      its.holdings.push_back({brick.brick, node, sane(brick.left_s) / step_ns});
    its.unlisted[node] = sane(work.rest.left_s) / step_ns;
    its.loadings.push_back(std::max(sane(work.loading_s), 1e-12));
  }
}

// All a member's steps get one price. A node that has stepped only stragglers finds them many times as dear.
void TileCutter::price(Member& member) {
  const double step_ns = median_of(member.steps_ns);
  for (Holding& holding : member.holdings) holding.stepping *= step_ns;
  for (auto& [node, stepping] : member.unlisted) stepping *= step_ns;
  member.loading = median_of(member.loadings);
  std::ranges::stable_sort(member.holdings, {}, &Holding::brick);
}

std::map<std::uint32_t, job::NodeSpan> TileCutter::place_members(const job::Cut& before,
                                                                 bool may_move) const {
  std::map<std::uint32_t, job::NodeSpan> spans;
  std::map<std::uint32_t, double> costs;
  for (const auto& [member, its] : work_) {
    if (const auto tree = before.trees.find(member); tree != before.trees.end())
      spans[member] = tree->second.owners.span;
    double& cost = costs[member];
    for (const auto& [node, stepping] : its.unlisted) cost += stepping;
    for (std::size_t i = 0; i < its.holdings.size(); ++i) {
      const bool is_new = i == 0 || its.holdings[i - 1].brick != its.holdings[i].brick;
      cost += its.holdings[i].stepping + (is_new ? reading_share * its.loading : 0);
    }
  }
  const job::FirstSpans first = pool_.first_spans();
  for (const auto& [member, its] : work_)
    if (!spans.contains(member)) spans[member] = first_span(first, pool_.rank_of(member), spans);
  double threads = 0;
  for (const Share& node : shares_) threads += node.size;
  const double moving_s = 2 * plan_.grid.settling_s * threads / static_cast<double>(shares_.size());
  return may_move ? plan_spans(std::move(spans), costs, pool_.seats.dealt, moving_s) : spans;
}

void TileCutter::list_bricks(std::uint32_t member, const job::Ownership& owners,
                             std::vector<OwnedBrick>& bricks, std::map<NodeId, double>& costs_now) const {
  const Member& its = work_.at(member);
  const auto can_step = [this](NodeId node) {
    return std::ranges::binary_search(shares_, node, {}, &Share::node);
  };
  for (const auto [brick, node, stepping] : its.holdings) {
    if (bricks.empty() || bricks.back().member != member || bricks.back().brick != brick) {
      const field::Index middle = middle_of(plan_, brick);
      const NodeId owner = owner_of(plan_.grid, member, middle, owners, can_step);
      bricks.push_back({member, brick, owner, 0, reading_share * its.loading, sending_share * its.loading,
                        tile_of(plan_.grid, middle)});
      costs_now[owner] += bricks.back().reading;
    }
    OwnedBrick& all = bricks.back();
    all.stepping += stepping;
    costs_now[node] += stepping;
    if (node == all.owner) continue;
    costs_now[node] += all.sending;
    costs_now[all.owner] += all.sending;
  }
}

void TileCutter::deal_tiles(const job::Cut& before, const std::map<NodeId, double>& unlisted,
                            std::span<OwnedBrick> bricks, job::Cut& cut) const {
  std::vector<std::uint32_t> beginners;
  for (const auto& [member, tree] : cut.trees)
    if (!before.trees.contains(member)) beginners.push_back(member);
  const std::uint32_t windows_done = before.windows_left - std::min(before.windows_left, windows_left_);
  cut.windows_left = windows_left_;
  cut.movable = std::min(before.movable + movable_each_window * windows_done, movable_max);
  // Tiles come back only slowly. So none is dealt while many nodes are slow, or have yet to report.
  const auto staying = std::ranges::count_if(pool_.nodes, [this](NodeId node) { return view_.stays(node); });
  if (static_cast<double>(shares_.size()) < stepping_share_min * static_cast<double>(staying)) return;
  if (beginners.empty() && windows_left_ >= windows_worth_a_move)
    cut.movable = relieve_owners(bricks, shares_, unlisted, cut.movable);
  for (const std::uint32_t member : beginners)
    deal_in_runs(std::ranges::equal_range(bricks, member, {}, &OwnedBrick::member), shares_,
                 parts_in_span(cut.trees.at(member).owners));

  // Readers know only the view. So the tiles of a node that is passed over are listed too.
  const auto can_read = [this](NodeId node) { return view_.present(node); };
  for (auto& [member, tree] : cut.trees) {
    std::map<job::TileKey, NodeId> moved;
    for (const OwnedBrick& brick : std::ranges::equal_range(bricks, member, {}, &OwnedBrick::member)) {
      const NodeId reader =
          owner_of(plan_.grid, member, middle_of(plan_, brick.brick), tree.owners, can_read);
      if (brick.owner != no_node && brick.owner != reader) moved[brick.tile] = brick.owner;
    }
    reassign(tree.owners, std::move(moved));
  }
}

void TileCutter::divide(const Shedding& shedding, const job::Cut& before, job::Cut& cut) const {
  if (shedding.takers.empty()) return;
  std::map<std::uint32_t, std::vector<WeightedBrick>> bricks;
  std::map<std::uint32_t, MemberDemand> demands;
  for (const OwnedBrick& brick : shedding.shed) {
    bricks[brick.member].push_back({brick.brick, brick.stepping + brick.sending});
    demands[brick.member].work += brick.stepping + brick.sending;
  }
  // Its own nodes come first, since they have its homes and some of its wind.
  for (auto& [member, demand] : demands) {
    const std::map<NodeId, double> parts = parts_in_span(cut.trees.at(member).owners);
    for (const Share& taker : shedding.takers)
      if (parts.contains(taker.node)) demand.held.push_back({taker.node, demand.work});
  }
  for (const auto& [member, nodes] : share_nodes(demands, shedding.takers)) {
    const auto old = before.trees.find(member);
    job::Cut::Tree tree =
        cut_by_work(plan_.grid, bricks.at(member), nodes, old == before.trees.end() ? nullptr : &old->second);
    tree.owners = cut.trees.at(member).owners;
    for (const WeightedBrick& brick : bricks.at(member)) tree.shed.push_back(brick.brick);
    std::ranges::sort(tree.shed);
    cut.trees[member] = std::move(tree);
  }
}

std::optional<TileCutter::Proposal> TileCutter::propose(const job::Cut& before, bool may_move_members) {
  if (work_.empty()) return std::nullopt;
  for (auto& [member, its] : work_) price(its);
  Proposal next;
  std::vector<OwnedBrick> bricks;
  std::map<NodeId, double> unlisted, costs_now;
  for (const auto& [member, span] : place_members(before, may_move_members)) {
    const bool stays = before.trees.contains(member) && before.trees.at(member).owners.span == span;
    next.moves_members |= !stays;
    job::Ownership& owners = next.cut.trees[member].owners;
    owners = {pool_.seats, span};
    if (stays && !shares_wind_) owners.dealt = before.trees.at(member).owners.dealt;
    list_bricks(member, owners, bricks, costs_now);
    for (const auto& [node, stepping] : work_.at(member).unlisted) unlisted[node] += stepping;
  }
  if (!shares_wind_) deal_tiles(before, unlisted, bricks, next.cut);
  for (const auto& [node, stepping] : unlisted) costs_now[node] += stepping;
  for (const auto [node, threads] : shares_)
    next.cost_now_s = std::max(next.cost_now_s, costs_now[node] / threads);
  const Shedding shedding = plan_shedding(bricks, shares_, unlisted);
  divide(shedding, before, next.cut);
  for (const OwnedBrick& brick : bricks)
    if (brick.stepping > 2 * brick.sending) next.cut.trees.at(brick.member).recalled.push_back(brick.brick);
  next.cost_s = shedding.level;
  for (const NodeId node : pool_.nodes)
    if (view_.alive(node) && !std::ranges::binary_search(shares_, node, {}, &Share::node))
      next.cut.passed_over.push_back(node);
  return next;
}

}  // namespace tidewright::placement

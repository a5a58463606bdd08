#include "placement/balancer.hpp"

#include <algorithm>
#include <cmath>

#include "placement/tile_cut.hpp"

namespace tidewright::placement {
namespace {

// A node's steps may be dear because of where its particles are. So no more than this is put down to the
// node.
constexpr double speed_min = 0.25, speed_max = 2;
constexpr double availability_min = 0.1;
constexpr double speed_learning = 0.2;  // at each review
constexpr double speed_evidence_s = 0.01;
// Of the busiest node's time. One that steps less has few particles in each visit, and only seems slow.
constexpr double busy_share_min = 0.25;

// Reports describe the last few beats, so sooner than this they speak of the cut before.
constexpr std::uint32_t reviews_between_cuts = 4;
// A node that never settles, or never seeds, must not keep the others from a cut.
constexpr std::uint32_t reviews_waited_max = 3, unsettled_reviews_max = 20;

// A cut may move every particle. So it is made only once this many times that cost has been spent on stepping
// since the last, and if as much is left. Meanwhile nodes that run out steal particles.
constexpr double stepping_per_move = 300;
// By chance the last node may seem to lag by this part of the mean, and this part of the work to be of
// members with too few nodes. Beyond either, less will do. Stealing copes with a few nodes that lag, and each
// cut makes some, since particles move on while it is made.
constexpr double lag_by_chance = 1.5, excess_by_chance = 0.1;
constexpr double lag_learning = 0.15;  // at each review
constexpr double stepping_per_move_min = 20;
constexpr double lag_min = 0.15;  // of the mean
constexpr double straying_per_move = 2;
// Where bricks have owners, a cut moves only the dense particles, and the flow soon outdates it.
constexpr double stepping_per_shedding = 15, excess_min = 0.2, excess_learning = 0.5;
// New owners read several snapshots again.
constexpr std::uint32_t reviews_between_moves = 12;

double sane(float seconds) { return std::isfinite(seconds) && seconds > 0 ? seconds : 0; }

double spent_s_of(const job::Workload& workload) {
  double seconds = 0;
  for (const auto& [member, work] : workload.members) {
    seconds += sane(work.rest.spent_s);
    for (const job::MemberWork::Brick& brick : work.bricks) seconds += sane(brick.spent_s);
  }
  return seconds;
}

}  // namespace

// Spans mean nothing among other seats, so the members then begin anew.
void Balancer::set_pool(Pool pool) {
  if (pool.seats.dealt != pool_.seats.dealt || pool.places != pool_.places) cut_.trees.clear();
  pool_ = std::move(pool);
}

double Balancer::work_left_s(const membership::View& view) const {
  double seconds = 0;
  for (const auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    for (const auto& [member, work] : node.workload.members) {
      seconds += sane(work.rest.left_s);
      for (const job::MemberWork::Brick& brick : work.bricks) seconds += sane(brick.left_s);
    }
  }
  return seconds;
}

std::map<std::uint32_t, Balancer::Totals> Balancer::totals(const membership::View& view) const {
  std::map<std::uint32_t, Totals> totals;
  for (const auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    for (const auto& [member, work] : node.workload.members) {
      Totals& sum = totals[member];
      const double spent_before_s = sum.spent_s;
      for (const job::MemberWork::Brick& brick : work.bricks) {
        sum.left_s += sane(brick.left_s) * node.speed;
        sum.spent_s += sane(brick.spent_s) * node.speed;
      }
      sum.spent_s += sane(work.rest.spent_s) * node.speed;
      if (work.steps > 0) sum.timed_s += sum.spent_s - spent_before_s;
      sum.particles += sane(work.particles);
      sum.steps += sane(work.steps);
      sum.hops += sane(work.hops);
    }
  }
  return totals;
}

// A node is compared with those that step the same members, since members may differ in cost. One that has
// its members to itself looks no faster or slower than it did, and its seconds still count as they are.
void Balancer::learn_speeds(const membership::View& view) {
  const auto members = totals(view);
  const auto threads_of = [&](NodeId id) { return std::max<int>(view.members[id].threads, 1); };
  double busiest_s = 0;
  for (const auto& [id, node] : nodes_)
    if (view.alive(id)) busiest_s = std::max(busiest_s, spent_s_of(node.workload) / threads_of(id));
  for (auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    double usual_s = 0;
    for (const auto& [member, work] : node.workload.members) {
      const Totals& all = members.at(member);
      if (all.steps > 0) usual_s += sane(work.steps) * all.timed_s / all.steps;
    }
    const double spent_s = spent_s_of(node.workload);
    if (spent_s < speed_evidence_s || spent_s / threads_of(id) < busy_share_min * busiest_s) continue;
    if (usual_s == 0) {  // it cannot be timed, and may have been timed wrongly before it knew that
      node.speed = 1;
      continue;
    }
    const double learning = std::max(speed_learning, 2.0 / (++node.timings + 1));
    node.speed *= std::pow(std::clamp(usual_s / spent_s, speed_min, speed_max) / node.speed, learning);
  }
}

std::vector<Share> Balancer::shares(const membership::View& view) const {
  std::vector<Share> shares;
  for (const auto standing : {membership::Standing::present, membership::Standing::slow}) {
    if (!shares.empty()) break;
    for (const NodeId id : pool_.nodes) {
      const auto node = nodes_.find(id);
      if (view.members[id].standing != standing || node == nodes_.end()) continue;
      const double available = plan_.grid.has_owners() ? std::clamp(sane(node->second.workload.availability),
                                                                    availability_min, 1.0)
                                                       : 1;
      shares.push_back({id, std::max<int>(view.members[id].threads, 1) * node->second.speed * available});
    }
  }
  if (shares.size() > 1)
    std::erase_if(shares, [&](const Share& share) { return view.only_coordinates(share.node); });
  return shares;
}

// Where particles stay, the work of a brick is what its particles have left to do. Where they hop, they are
// found wherever they queue, and the time spent in a brick tells more.
Balancer::Demand Balancer::demand(const membership::View& view) const {
  const auto members = totals(view);
  Demand demand;
  for (const auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    for (const auto& [member, work] : node.workload.members) {
      const Totals& all = members.at(member);
      if (all.particles == 0) continue;
      const double hopping = all.spent_s > 0 ? std::min(all.hops / all.particles, 1.0) : 0;
      const double left_per_spent = all.spent_s > 0 ? all.left_s / all.spent_s : 0;
      double here = 0;
      for (const auto [brick, left_s, spent_s] : work.bricks) {
        const double seconds =
            node.speed * ((1 - hopping) * sane(left_s) + hopping * sane(spent_s) * left_per_spent);
        demand.bricks[member].push_back({brick, seconds});
        here += seconds;
      }
      if (work.bricks.empty()) continue;
      demand.by_node[id] += here;
      demand.members[member].work += here;
      if (cut_.trees.contains(member)) demand.members[member].held.push_back({id, here});
    }
  }
  return demand;
}

// A node may have the right version and yet another cut, from an earlier coordinator that nobody else heard.
bool Balancer::lacks_a_member(const membership::View& view) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    return view.alive(entry.first) &&
           std::ranges::any_of(entry.second.workload.members, [&](const auto& work) {
             return work.second.particles > 0 &&
                    (!cut_.trees.contains(work.first) ||
                     (work.second.unplaced && entry.second.workload.cut >= cut_.version));
           });
  });
}

bool Balancer::is_settled(const membership::View& view) const {
  for (const NodeId id : pool_.nodes) {
    if (!view.present(id)) continue;
    const auto node = nodes_.find(id);
    if (node == nodes_.end() || !node->second.workload.settled) return false;
  }
  return true;
}

bool Balancer::everyone_has_cut(const membership::View& view) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return !view.alive(entry.first) || entry.second.workload.cut >= cut_.version;
  });
}

bool Balancer::owes_first_cut(const membership::View& view) const {
  return lacks_a_member(view) && is_settled(view) && everyone_has_cut(view);
}

double Balancer::mean_left_s(std::span<const Share> shares, const Demand& wanted) {
  double work = 0, threads = 0;
  for (const auto [id, size] : shares) threads += size;
  for (const auto& [id, seconds] : wanted.by_node) work += seconds;
  return work / threads;
}

// One report may be off by a factor of two, so a node's lag is taken over several.
void Balancer::learn_lags(const membership::View& view, double mean_s, const Demand& wanted) {
  const double learning = std::max(lag_learning, 2.0 / (reviews_since_cut_ + 1));
  for (auto& [id, node] : nodes_) {
    const auto work = wanted.by_node.find(id);
    const double threads = node.speed * std::max<int>(view.members[id].threads, 1);
    const double lag = work == wanted.by_node.end() || mean_s == 0 ? 0 : work->second / threads / mean_s - 1;
    node.lag += learning * (lag - node.lag);
  }
}

const char* Balancer::reason_to_cut(const membership::View& view, std::span<const Share> shares,
                                    const Demand& wanted) const {
  const double mean_s = mean_left_s(shares, wanted);
  double all_work = 0, last_s = 0, moving_s = 0, stepping_s = 0, straying_s = 0;
  for (const auto& [id, seconds] : wanted.by_node) {
    const job::Workload& workload = nodes_.at(id).workload;
    all_work += seconds;
    last_s = std::max(last_s, mean_s * (1 + nodes_.at(id).lag));
    moving_s += sane(workload.moving_s);
    if (workload.cut < cut_.version) continue;
    stepping_s += sane(workload.stepping_s);
    straying_s += sane(workload.straying_s);
  }
  // Stealing hides that a member has too few nodes, but the thieves hold no blocks and spend their time on
  // wind.
  double excess = 0;
  for (const auto& [member, its] : wanted.members) {
    const auto given = given_.find(member);
    if (given == given_.end()) continue;
    last_s = std::max(last_s, its.work / given->second);
    excess += std::max(its.work - mean_s * given->second, 0.0) / all_work;
  }
  const auto can_afford = [&](double per_move) {
    return stepping_s >= per_move * moving_s && all_work >= per_move * moving_s / 2;
  };
  if (!std::ranges::equal(shares, cut_among_, {}, &Share::node) && can_afford(stepping_per_move) &&
      last_s > 2 * plan_.grid.settling_s)
    return "the nodes have changed";
  const bool ripe = is_settled(view) && everyone_has_cut(view);
  if (reviews_since_cut_ < (ripe ? reviews_between_cuts : unsettled_reviews_max)) return nullptr;

  const double lag_s = last_s - mean_s;
  const double beyond_chance = std::max(lag_s / mean_s / lag_by_chance, excess / excess_by_chance);
  if (lag_s > std::max(lag_min * mean_s, 2 * plan_.grid.settling_s) &&
      can_afford(std::clamp(stepping_per_move / (beyond_chance * beyond_chance), stepping_per_move_min,
                            stepping_per_move)))
    return "some nodes have far more left than others";
  return straying_s > straying_per_move * moving_s && mean_s > 2 * plan_.grid.settling_s &&
                 can_afford(stepping_per_move)
             ? "particles have left their blocks"
             : nullptr;
}

const char* Balancer::bisect(const membership::View& view, std::span<const Share> shares,
                             const char* reason) {
  Demand wanted = demand(view);
  if (wanted.members.empty()) return nullptr;
  learn_lags(view, mean_left_s(shares, wanted), wanted);
  if (reason == nullptr && !lacks_a_member(view)) reason = reason_to_cut(view, shares, wanted);
  if (reason == nullptr) return nullptr;

  const auto before = std::exchange(cut_.trees, {});
  given_.clear();
  for (const auto& [member, its_nodes] : share_nodes(wanted.members, shares)) {
    for (const Share& node : its_nodes) given_[member] += node.size;
    const auto old = before.find(member);
    cut_.trees[member] = cut_by_work(plan_.grid, std::move(wanted.bricks.at(member)), its_nodes,
                                     old == before.end() ? nullptr : &old->second);
  }
  return reason;
}

const char* Balancer::shed(const membership::View& view, std::span<const Share> shares, const char* reason) {
  const bool ripe = is_settled(view) && everyone_has_cut(view);
  if (reason == nullptr && (lacks_a_member(view) ||
                            reviews_since_cut_ < (ripe ? reviews_between_cuts - 1 : unsettled_reviews_max)))
    return nullptr;

  TileCutter cutter(plan_, pool_, view, shares);
  double stepping_s = 0, moving_s = 0;
  for (const auto& [id, node] : nodes_) {
    if (!view.alive(id)) continue;
    cutter.add(id, node.workload);
    moving_s += sane(node.workload.moving_s);
    if (node.workload.cut >= cut_.version) stepping_s += sane(node.workload.stepping_s);
  }
  std::optional<TileCutter::Proposal> next =
      cutter.propose(cut_, reviews_since_move_ >= reviews_between_moves);
  if (!next) return nullptr;
  excess_ += excess_learning * (next->cost_now_s / next->cost_s - 1 - excess_);
  if (reason == nullptr && excess_ > excess_min && stepping_s >= stepping_per_shedding * moving_s &&
      next->cost_now_s - next->cost_s > plan_.grid.settling_s / 2)
    reason = "some nodes have far more left than others";
  if (reason == nullptr) return nullptr;
  cut_.trees = std::move(next->cut.trees);
  cut_.passed_over = std::move(next->cut.passed_over);
  excess_ = 0;
  if (next->moves_members) reviews_since_move_ = 0;
  return reason;
}

// A node that turns slow hands its particles on by itself.
bool Balancer::have_only_slowed(const membership::View& view, std::span<const Share> shares) const {
  return std::ranges::includes(cut_among_, shares, {}, {}, &Share::node) &&
         std::ranges::all_of(cut_among_, [&](NodeId node) { return view.alive(node) && view.stays(node); });
}

const char* Balancer::review(const membership::View& view, std::uint32_t version, bool only_present) {
  ++reviews_since_cut_;
  ++reviews_since_move_;
  reviews_uncut_ = lacks_a_member(view) ? reviews_uncut_ + 1 : 0;
  has_settled_ |= cut_.version > 0 && ((is_settled(view) && everyone_has_cut(view)) ||
                                       reviews_since_cut_ > unsettled_reviews_max);
  learn_speeds(view);
  std::vector<Share> nodes = shares(view);
  if (nodes.empty()) return nullptr;
  const bool have_nodes_changed = !std::ranges::equal(nodes, cut_among_, {}, &Share::node);
  const char* reason = nullptr;
  if (is_outdated_)
    reason = "the coordinator has changed";
  else if (lacks_a_member(view) && (is_settled(view) || reviews_uncut_ > reviews_waited_max))
    reason = "a member has begun";
  else if (have_nodes_changed && only_present)
    reason = "some nodes cannot step it";
  else if (have_nodes_changed && plan_.grid.has_owners() && !lacks_a_member(view) &&
           !have_only_slowed(view, nodes))
    reason = "the nodes have changed";
  reason = plan_.grid.has_owners() ? shed(view, nodes, reason) : bisect(view, nodes, reason);
  if (reason == nullptr) return nullptr;

  cut_.version = version;
  cut_among_.clear();
  for (const Share& node : nodes) cut_among_.push_back(node.node);
  reviews_since_cut_ = reviews_uncut_ = 0;
  has_settled_ = is_outdated_ = false;
  return reason;
}

}  // namespace tidewright::placement

#include "control/coordinator/division.hpp"

#include <numeric>

namespace tidewright::control {
namespace {

// A pool is behind if it needs this much longer than all would together, and that is more than its tiles take
// to move, in times that a particle waits for its wind. It then takes in others until it is nearly even.
constexpr double behind = 1.5, nearly_even = 1.2, settlings_per_join = 4;
constexpr std::uint32_t surveys_behind_min = 6;  // a cut or a fault upsets the reports for less

struct Load {
  double work_s = 0, threads = 0;

  void operator+=(Load more) { work_s += more.work_s, threads += more.threads; }
  double seconds() const { return threads > 0 ? work_s / threads : INFINITY; }
};

}  // namespace

void Division::set_sector(std::optional<job::Sector> sector) {
  if (std::exchange(sector_, sector) != sector) view_version_.reset();
}

const placement::Pools& Division::pools(const membership::View& view) {
  if (std::exchange(view_version_, view.version) == view.version) return pools_;
  pools_ = placement::Pools(outline_, view, joined_, sector_.value_or(job::whole_cluster));
  if (pools_.count() != parts_.size()) {
    parts_.assign(pools_.count(), {placement::Balancer(outline_.plan)});
    joined_.resize(pools_.count());
    std::iota(joined_.begin(), joined_.end(), 0);
    for (auto& [id, node] : nodes_) node.pools.clear();
  }
  for (std::uint32_t pool = 0; pool < pools_.count(); ++pool) parts_[pool].balancer.set_pool(pools_[pool]);
  return pools_;
}

void Division::report(NodeId node, const job::Workload& workload, const membership::View& view) {
  const std::uint32_t own = pools(view).of_node(node);
  if (workload.cut > version_) {
    version_ = workload.cut;
    for (Part& part : parts_) part.balancer.outdate();
  }
  std::map<std::uint32_t, job::Workload> by_pool{{own, workload}};
  std::map<std::uint32_t, job::MemberWork>& members = by_pool[own].members;
  for (const auto& [member, work] : workload.members) {
    const std::uint32_t pool = pools_.of_member(member);
    if (member >= outline_.field.members || (pool != own && !(work.particles > 0))) {
      members.erase(member);
    } else if (pool != own) {
      by_pool.try_emplace(pool, job::Workload{.cut = workload.cut})
          .first->second.members.insert(members.extract(member));
    }
  }
  Node& known = nodes_[node];
  known.cut = workload.cut;
  for (const std::uint32_t pool : std::exchange(known.pools, {}))
    if (!by_pool.contains(pool)) parts_[pool].balancer.forget(node);
  for (auto& [pool, its] : by_pool) {
    parts_[pool].balancer.report(node, std::move(its));
    known.pools.push_back(pool);
  }
}

void Division::forget(NodeId node) {
  if (const auto known = nodes_.extract(node))
    for (const std::uint32_t pool : known.mapped().pools) parts_[pool].balancer.forget(node);
}

double Division::stepping_left_s(const membership::View& view) {
  Load all;
  for (const NodeId node : pools(view).all().nodes)
    if (view.alive(node)) all.threads += std::max<int>(view.members[node].threads, 1);
  for (const Part& part : parts_) all.work_s += part.balancer.work_left_s(view);
  return all.work_s / std::max(all.threads, 1.0);
}

bool Division::owes_first_cut(const membership::View& view) {
  pools(view);
  return std::ranges::any_of(parts_, [&](const Part& part) { return part.balancer.owes_first_cut(view); });
}

void Division::survey(std::uint32_t pool, const Census& census, bool only_present) {
  Part& part = parts_[pool];
  const bool is_surveyed = std::ranges::all_of(pools_[pool].nodes, [&](NodeId node) {
    return !census.view.alive(node) || census.nodes[node].as_of >= part.survey_began_at;
  });
  if (is_surveyed) {
    ++part.survey;
    ++part.surveys_behind;
    part.survey_began_at = census.now;
  }
  if (!is_surveyed && !part.balancer.owes_first_cut(census.view)) return;
  if (const char* reason = part.balancer.review(census.view, version_ + 1, only_present)) {
    ++version_;
    log_.info("job {}: cut {}{}, since {}", job_id_text(id_), version_,
              parts_.size() > 1 ? fmt::format(" in pool {}", pool) : "", reason);
  }
}

void Division::join_pools(const Census& census) {
  std::map<std::uint32_t, Load> loads;  // by pool
  Load all;
  for (std::uint32_t pool = 0; pool < parts_.size(); ++pool) {
    if (joined_[pool] != pool) continue;
    Load& load = loads[pool] = {parts_[pool].balancer.work_left_s(census.view)};
    for (const NodeId node : pools_[pool].nodes)
      if (census.view.present(node)) load.threads += std::max<int>(census.view.members[node].threads, 1);
    all += load;
  }
  const double mean_s = all.seconds();
  const double bearable_s =
      std::max(behind * mean_s, mean_s + settlings_per_join * outline_.plan.grid.settling_s);
  for (auto& [pool, load] : loads) {
    Part& part = parts_[pool];
    if (load.work_s == 0 || load.seconds() <= bearable_s) part.surveys_behind = 0;
    if (part.surveys_behind < (load.threads > 0 ? surveys_behind_min : 1)) continue;
    while (load.seconds() > nearly_even * mean_s) {
      const auto lightest = std::ranges::min_element(loads, {}, [&load](const auto& other) {
        return &other.second == &load ? INFINITY : other.second.seconds();
      });
      const std::uint32_t taken = lightest->first;
      if (taken == pool || lightest->second.threads == 0) break;
      log_.info("job {}: pools {} and {} are joined, since they have {:.1f} and {:.1f} s of work left",
                job_id_text(id_), pool, taken, load.seconds(), lightest->second.seconds());
      load += std::exchange(lightest->second, {});
      std::ranges::replace(joined_, taken, pool);
      // Its nodes must see the number change.
      part.survey = std::max(part.survey, parts_[taken].survey) + 1;
      parts_[taken] = {placement::Balancer(outline_.plan)};
      view_version_.reset();
    }
    part.surveys_behind = 0;
    part.survey_began_at = census.now;
  }
}

job::PoolNews Division::review(const Census& census, bool only_present) {
  for (std::uint32_t pool = 0; pool < pools(census.view).count(); ++pool)
    if (joined_[pool] == pool) survey(pool, census, only_present);
  if (parts_.size() > 1) join_pools(census);

  job::PoolNews news{.joined = joined_, .since = version_, .version = version_, .sector = sector_};
  for (const auto& [id, node] : nodes_)
    if (census.view.alive(id)) news.since = std::min(news.since, node.cut);
  for (std::uint32_t pool = 0; pool < parts_.size(); ++pool) {
    const placement::Balancer& balancer = parts_[pool].balancer;
    news.pools.push_back({parts_[pool].survey, balancer.has_settled()});
    if (balancer.cut().version > news.since) news.cuts.emplace_back(balancer.cut()).pool = pool;
  }
  return news;
}

}  // namespace tidewright::control

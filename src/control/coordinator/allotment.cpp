#include "control/coordinator/allotment.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "placement/pools.hpp"

namespace tidewright::control {
namespace {

using job::Sector;

// A wider sector moves tiles and homes, so the job must have this many times its planned duration left.
constexpr double overrun_min = 4;
// For how long the need must last. It doubles with each growth, since more nodes may not be the cure.
constexpr Duration first_wait = 2s;
constexpr std::uint32_t doublings_max = 4;

std::uint64_t overlap(Sector one, Sector other) {
  const auto ahead = [](Sector first, Sector second, std::uint64_t start) {
    return std::min(first.size - std::min(first.size, start), second.size);
  };
  const std::uint64_t distance = static_cast<std::uint32_t>(other.from - one.from);
  return ahead(one, other, distance) + ahead(other, one, Sector::circle - distance);
}

}  // namespace

double Allotment::share(const membership::View& view) const {
  const std::size_t seats = view.seats.dealt > 0 ? view.seats.dealt : view.members.size();
  return sector_ ? sector_->share() : std::min(planned_nodes_ / static_cast<double>(seats), 1.0);
}

void Allotment::adopt(Sector reported) {
  if (reported.size <= Sector::circle && (!sector_ || reported.size > sector_->size)) sector_ = reported;
}

void Allotment::clear() {
  sector_ = planned_nodes_ == 0 ? std::optional(job::whole_cluster) : std::nullopt;
  wanting_since_.reset();
  growths_ = 0;
}

// It begins where another ends, so that free seats stay together, or else at `from`.
void Allotment::grow_to(double share, std::span<const Sector> others, std::uint32_t from) {
  const auto size = static_cast<std::uint64_t>(std::ceil(std::min(share, 1.0) * Sector::circle));
  std::vector<Sector> choices;
  for (const Sector other : others)
    if (const Sector next{other.end(), size}; !sector_ || next.contains(*sector_)) choices.push_back(next);
  choices.push_back({from, size});
  const auto shared = [&](Sector choice) {
    std::uint64_t sum = 0;
    for (const Sector other : others) sum += overlap(choice, other);
    return sum;
  };
  sector_ = 2 * size > Sector::circle ? job::whole_cluster : std::ranges::min(choices, {}, shared);
}

const char* Allotment::review(const Census& census, std::span<const Sector> others, const Signs& signs) {
  if (sector_ && sector_->is_whole()) return nullptr;
  const membership::View& view = census.view;
  const char* reason = nullptr;
  if (!sector_) {
    // Jobs that follow each other fill different disks, and a job's next trial meets other nodes.
    grow_to(share(view), others, XXH3_64bits_withSeed(&census.now, sizeof census.now, id_));
    reason = "it has begun";
  }
  const auto nodes_in = [&](Sector sector) { return placement::Pool::of_all(1, view, sector).seats.holders; };
  while (!sector_->is_whole() &&
         std::ranges::none_of(nodes_in(*sector_), [&](NodeId node) { return view.stays(node); })) {
    grow_to(2 * sector_->share(), others, sector_->from);
    reason = "its nodes are gone";
  }

  const auto usable_part = [&](Sector sector) {
    const std::vector<NodeId> nodes = nodes_in(sector);
    const auto is_usable = [&](NodeId node) {
      return view.present(node) && !view.members[node].has_useless_disk && !signs.is_unfit(node);
    };
    return static_cast<double>(std::ranges::count_if(nodes, is_usable)) / static_cast<double>(nodes.size());
  };
  // Trouble that the whole cluster shares is no reason to spread.
  const bool is_depleted = 2 * usable_part(*sector_) < usable_part(job::whole_cluster);
  // Nor is work, where other narrow jobs would lose what this one gains.
  double free = 1;
  for (const Sector other : others) free -= other.share();
  const double fair = std::max(free, 1.0 / static_cast<double>(others.size() + 1)), doubled = 2 * share(view);
  const bool is_dear = signs.left_s > overrun_min * job::Plan::narrow_job_s && fair >= doubled;
  if (sector_->is_whole() || (!is_depleted && !is_dear)) {
    wanting_since_.reset();
    return reason;
  }
  wanting_since_ = wanting_since_.value_or(census.now);
  if (census.now - *wanting_since_ < first_wait * (1 << std::min(growths_, doublings_max))) return reason;
  const double for_work = std::min(share(view) * signs.left_s / job::Plan::narrow_job_s, fair);
  grow_to(is_dear ? for_work : doubled, others, sector_->from);
  wanting_since_.reset();
  ++growths_;
  return is_dear ? "it has far more work than was guessed" : "most of its nodes cannot work on it";
}

}  // namespace tidewright::control

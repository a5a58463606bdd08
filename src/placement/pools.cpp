#include "placement/pools.hpp"

#include <numeric>

#include "base/arithmetic.hpp"

namespace tidewright::placement {
namespace {

Seats seats_of(const membership::View& view) {
  return view.seats.dealt > 0 ? view.seats : Seats::in_order(view.members.size());
}

// A flow that is not read has no tiles to keep in place, so its members share all nodes by their work.
std::uint32_t count_pools(const job::Job& outline, std::uint32_t seats) {
  const std::uint32_t asked = outline.plan.pool_nodes;
  if (asked == 0 && !outline.plan.grid.has_owners()) return 1;
  return std::clamp<std::uint64_t>(divide_up(seats, asked > 0 ? asked : job::Plan::usual_pool_nodes), 1U,
                                   outline.teams());
}

}  // namespace

Pool Pool::of_all(std::uint32_t places, const membership::View& view, job::Sector sector) {
  Pool all{Seats::in_order(view.members.size()).holders, seats_of(view), places, std::vector(places, 0U)};
  std::iota(all.places.begin(), all.places.end(), 0);
  if (sector.is_whole()) return all;
  Seats inside;
  for (std::size_t seat = 0; seat < all.seats.holders.size(); ++seat) {
    if (!sector.has_seat(seat)) continue;
    inside.holders.push_back(all.seats.holders[seat]);
    inside.dealt += seat < all.seats.dealt ? 1 : 0;
  }
  if (inside.dealt == 0) return all;
  all.seats = std::move(inside);
  all.nodes = all.seats.holders;
  std::erase_if(all.nodes, [&](NodeId node) { return node >= view.members.size(); });
  std::ranges::sort(all.nodes);
  return all;
}

std::uint32_t Pool::rank_of(std::uint32_t member) const {
  return member / all_places * places.size() +
         (std::ranges::lower_bound(places, member % all_places) - places.begin());
}

Pools::Pools(const job::Job& outline, const membership::View& view, std::span<const std::uint32_t> joined,
             job::Sector sector)
    : all_(Pool::of_all(outline.teams(), view, sector)) {
  const Seats& seats = all_.seats;
  const std::uint32_t places = outline.teams(), count = count_pools(outline, seats.dealt);
  const auto taken_in = [&](std::uint32_t pool) {
    return joined.size() == count ? joined[pool] % count : pool;
  };
  // In each round of as many seats as there are places, a pool gets one for each of its own.
  const auto of_seat = [&](std::size_t seat) { return taken_in(seat % places % count); };
  pools_.resize(count, {.all_places = places});
  for (std::uint32_t pool = 0; pool < count; ++pool)
    of_place_.insert(of_place_.end(), divide_up(places - pool, count), taken_in(pool));
  for (std::uint32_t place = 0; place < places; ++place) pools_[of_place_[place]].places.push_back(place);

  for (NodeId node = 0; node < view.members.size(); ++node) of_node_.push_back(of_seat(node));
  for (std::size_t seat = 0; seat < seats.holders.size(); ++seat) {
    Seats& its = pools_[of_seat(seat)].seats;
    its.holders.push_back(seats.holders[seat]);
    its.dealt += seat < seats.dealt ? 1 : 0;
    if (seats.holders[seat] < of_node_.size()) of_node_[seats.holders[seat]] = of_seat(seat);
  }
  for (const NodeId node : all_.nodes) pools_[of_node_[node]].nodes.push_back(node);
}

}  // namespace tidewright::placement

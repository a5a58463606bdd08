#include "placement/tile_deal.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace tidewright::placement {
namespace {

constexpr std::size_t tiles_per_node_min = 2;
constexpr double heaviest_over_mean_max = 2;
constexpr double part_min = 0.01;  // of a node at the end of a span
constexpr int bisections = 32;
// Of a node's share. A move reads a few snapshots of the tile again, and the shares are only roughly known.
constexpr double overload_min = 1.2, gain_min = 1.05;

struct Tile {
  NodeId owner = no_node;
  double cost = 0, reading = 0;
};
using Tiles = std::map<std::pair<std::uint32_t, job::TileKey>, Tile>;  // by member and key

Tiles weigh_tiles(std::span<const OwnedBrick> bricks, bool with_crowds) {
  Tiles tiles;
  for (const OwnedBrick& brick : bricks) {
    Tile& tile = tiles[{brick.member, brick.tile}];
    tile.owner = brick.owner;
    tile.reading += brick.reading;
    tile.cost += brick.reading + (with_crowds || !brick.is_dense() ? brick.stepping : brick.sending);
  }
  return tiles;
}

void take_owners(const Tiles& tiles, std::span<OwnedBrick> bricks) {
  for (OwnedBrick& brick : bricks) brick.owner = tiles.at({brick.member, brick.tile}).owner;
}

// Gives the nodes in turn their parts of `cost`, but none more than a level. Returns whether all tiles found
// room. Each member rounds differently, or the same nodes would get the odd tile of all.
bool fill(std::span<const Share> nodes, double cost, double level, Tiles& tiles) {
  const double rounding = std::fmod(tiles.begin()->first.first * std::numbers::phi + 0.01, 0.99);
  double sizes = 0, owed = 0;
  for (const Share& node : nodes) sizes += node.size;
  auto tile = tiles.begin();
  for (const auto [node, size] : nodes) {
    owed += cost * size / sizes;
    for (double room = level * size; tile != tiles.end(); ++tile) {
      const double its = tile->second.cost;
      if (its > room || rounding * its > owed) break;
      room -= its;
      owed -= its;
      tile->second.owner = node;
    }
  }
  return tile == tiles.end();
}

struct Owner {
  NodeId node = no_node;
  double size = 0, cost = 0;
  std::vector<Tile*> tiles;  // that it may give up

  double level_with(double more) const { return (cost + more) / size; }
};

// Returns whether any tile was worth moving.
bool move_a_tile(Owner& from, std::span<Owner> owners, double& movable_reading) {
  if (from.tiles.empty() || movable_reading <= 0) return false;
  const double usual = from.cost / static_cast<double>(from.tiles.size());
  Owner& to = *std::ranges::min_element(owners, {}, [&](const Owner& its) { return its.level_with(usual); });
  const auto level_after = [&](const Tile* tile) {
    return std::max(from.level_with(-tile->cost), to.level_with(tile->cost));
  };
  const auto best = std::ranges::min_element(from.tiles, {}, level_after);
  if (level_after(*best) * gain_min > from.level_with(0)) return false;
  (*best)->owner = to.node;
  movable_reading -= (*best)->reading;
  to.cost += (*best)->cost;
  from.cost -= (*best)->cost;
  from.tiles.erase(best);
  return true;
}

}  // namespace

void deal_in_runs(std::span<OwnedBrick> bricks, std::span<const Share> nodes,
                  const std::map<NodeId, double>& parts) {
  std::vector<Share> owners;
  for (const auto [node, size] : nodes)
    if (parts.contains(node) && parts.at(node) > part_min) owners.push_back({node, parts.at(node) * size});
  Tiles tiles = weigh_tiles(bricks, true);
  double cost = 0, heaviest = 0;
  for (const auto& [key, tile] : tiles) {
    cost += tile.cost;
    heaviest = std::max(heaviest, tile.cost);
  }
  if (owners.size() < 2 || tiles.size() < tiles_per_node_min * owners.size() ||
      heaviest * static_cast<double>(tiles.size()) > heaviest_over_mean_max * cost)
    return;
  double low = 0, high = 2 * cost / std::ranges::min(owners, {}, &Share::size).size;
  for (int turn = 0; turn < bisections; ++turn) {
    const double middle = (low + high) / 2;
    (fill(owners, cost, middle, tiles) ? high : low) = middle;
  }
  fill(owners, cost, high, tiles);
  take_owners(tiles, bricks);
}

double relieve_owners(std::span<OwnedBrick> bricks, std::span<const Share> nodes,
                      const std::map<NodeId, double>& unlisted, double movable) {
  std::vector<Owner> owners;
  double sizes = 0, all_cost = 0, all_reading = 1e-30;
  for (const auto [node, size] : nodes) sizes += owners.emplace_back(Owner{node, size}).size;
  for (const OwnedBrick& brick : bricks) all_cost += brick.reading + brick.stepping;
  Tiles tiles = weigh_tiles(bricks, false);
  for (auto& [key, tile] : tiles) {
    all_reading += tile.reading;
    const auto owner = std::ranges::lower_bound(owners, tile.owner, {}, &Owner::node);
    if (owner == owners.end() || owner->node != tile.owner) continue;
    owner->cost += tile.cost;
    owner->tiles.push_back(&tile);
  }
  // What a node did not list is sparse, and so lies in its own tiles.
  for (Owner& owner : owners) {
    const auto more = unlisted.find(owner.node);
    if (more == unlisted.end()) continue;
    for (Tile* tile : owner.tiles) tile->cost *= 1 + more->second / owner.cost;
    owner.cost += more->second;
    all_cost += more->second;
  }

  std::ranges::stable_sort(owners, std::greater(), [](const Owner& owner) { return owner.level_with(0); });
  double movable_reading = movable * all_reading;
  for (Owner& owner : owners)
    while (owner.level_with(0) > overload_min * all_cost / sizes)
      if (!move_a_tile(owner, owners, movable_reading)) break;
  take_owners(tiles, bricks);
  return movable_reading / all_reading;
}

}  // namespace tidewright::placement

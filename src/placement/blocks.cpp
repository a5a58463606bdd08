#include "placement/blocks.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidewright::placement {
namespace {

using job::Cut;

// A part of a brick that is less of a node's work than this is not worth loading the brick for.
constexpr double sliver = 0.02;
// Another axis must be this much better to be worth moving most particles.
constexpr double axis_loyalty = 1.5;

std::uint64_t rank_along(const job::BrickGrid& grid, int axis, field::BrickIndex brick) {
  return std::uint64_t{grid.place_of(brick, axis)} << 32 | brick;
}

double total(std::span<const Share> shares) {
  return std::accumulate(shares.begin(), shares.end(), 0.0, [](double sum, Share s) { return sum + s.size; });
}

double total(std::span<const WeightedBrick> bricks) {
  return std::accumulate(bricks.begin(), bricks.end(), 0.0,
                         [](double sum, WeightedBrick b) { return sum + b.work; });
}

class Bisection {
 public:
  Bisection(const job::BrickGrid& grid, std::span<const Share> shares, const Cut::Tree* before)
      : grid_(grid), shares_(shares), before_(before) {
    for (const Share& share : shares) tree_.nodes.push_back(share.node);
    tree_.planes.resize(shares.size() - 1);
    if (before_ != nullptr && before_->planes.size() != tree_.planes.size()) before_ = nullptr;
  }

  Cut::Tree of(std::vector<WeightedBrick> bricks) && {
    bisect(std::move(bricks), 0, shares_.size());
    return std::move(tree_);
  }

 private:
  // The one along which particles need longest to cross the work, so that few cross the plane.
  std::uint8_t choose_axis(std::span<const WeightedBrick> bricks, std::size_t plane) const {
    std::array<double, 3> spread{};
    const double work = total(bricks);
    for (int axis = 0; axis < 3; ++axis) {
      double sum = 0, squares = 0;
      for (const auto [brick, weight] : bricks) {
        const double place = grid_.place_of(brick, axis);
        sum += weight * place;
        squares += weight * place * place;
      }
      spread[axis] = std::sqrt(std::max(squares - sum * sum / work, 0.0)) * grid_.crossing[axis];
    }
    if (before_ != nullptr) spread[before_->planes[plane].axis % 3] *= axis_loyalty;
    return static_cast<std::uint8_t>(std::ranges::max_element(spread) - spread.begin());
  }

  void bisect(std::vector<WeightedBrick> bricks, std::size_t first, std::size_t end) {
    if (end - first == 1) return;
    const std::size_t middle = (first + end) / 2;
    const std::uint8_t axis = choose_axis(bricks, middle - 1);
    std::ranges::sort(bricks, {}, [&](WeightedBrick at) { return rank_along(grid_, axis, at.brick); });

    const double work = total(bricks);
    double wanted =
        work * total(shares_.subspan(first, middle - first)) / total(shares_.subspan(first, end - first));
    auto pivot = bricks.begin();
    for (; pivot + 1 != bricks.end() && wanted > pivot->work; ++pivot) wanted -= pivot->work;
    const double least = std::min(sliver * work / static_cast<double>(end - first), pivot->work / 2);
    if (wanted < least && pivot != bricks.begin()) wanted = 0;
    if (wanted > pivot->work - least && pivot + 1 != bricks.end()) wanted = pivot->work;
    const double below = std::clamp(wanted / pivot->work, 0.0, 1.0);
    tree_.planes[middle - 1] = {axis, pivot->brick, static_cast<float>(below)};

    std::vector<WeightedBrick> lower(bricks.begin(), pivot), upper(pivot + 1, bricks.end());
    if (below > 0 || lower.empty()) lower.push_back({pivot->brick, pivot->work * std::max(below, 1e-9)});
    if (below < 1 || upper.empty()) upper.push_back({pivot->brick, pivot->work * std::max(1 - below, 1e-9)});
    bisect(std::move(lower), first, middle);
    bisect(std::move(upper), middle, end);
  }

  const job::BrickGrid& grid_;
  std::span<const Share> shares_;
  const Cut::Tree* before_;
  Cut::Tree tree_;
};

// Leaves one entry for each brick, with some work.
void merge_repeats(std::vector<WeightedBrick>& bricks) {
  std::ranges::sort(bricks, {}, &WeightedBrick::brick);
  std::vector<WeightedBrick> merged;
  for (const auto [brick, work] : bricks) {
    if (merged.empty() || merged.back().brick != brick) merged.push_back({brick, 1e-12});
    merged.back().work += work;
  }
  bricks = std::move(merged);
}

void descend(const job::BrickGrid& grid, const Cut::Tree& tree, field::BrickIndex brick, std::size_t first,
             std::size_t end, double share, std::vector<Share>& owners) {
  while (end - first > 1) {
    const std::size_t middle = (first + end) / 2;
    const Cut::Plane& plane = tree.planes[middle - 1];
    const int axis = plane.axis % 3;
    const double below = brick == plane.brick ? plane.share_below
                         : rank_along(grid, axis, brick) < rank_along(grid, axis, plane.brick) ? 1
                                                                                               : 0;
    if (below > 0 && below < 1) {
      descend(grid, tree, brick, first, middle, share * below, owners);
      share *= 1 - below;
    }
    (below >= 1 ? end : first) = middle;
  }
  owners.push_back({tree.nodes[first], share});
}

}  // namespace

Cut::Tree cut_by_work(const job::BrickGrid& grid, std::vector<WeightedBrick> bricks,
                      std::span<const Share> nodes, const Cut::Tree* before) {
  TW_CHECK(!nodes.empty() && !bricks.empty());
  merge_repeats(bricks);
  return Bisection(grid, nodes, before).of(std::move(bricks));
}

void find_owners(const job::BrickGrid& grid, const Cut::Tree& tree, field::BrickIndex brick,
                 std::vector<Share>& owners) {
  owners.clear();
  if (tree.nodes.size() == tree.planes.size() + 1)
    descend(grid, tree, brick, 0, tree.nodes.size(), 1, owners);
}

}  // namespace tidewright::placement

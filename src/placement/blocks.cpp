#include "placement/blocks.hpp"

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>

namespace tidewright::placement {
namespace {

int longest_axis(std::span<const field::Index> places, const field::Index& cells) {
  std::array<std::int64_t, 3> length{};
  for (int axis = 0; axis < 3; ++axis) {
    const auto [low, high] =
        std::ranges::minmax(places, {}, [&](const field::Index& at) { return at[axis]; });
    if (high[axis] > low[axis]) length[axis] = std::int64_t{high[axis] - low[axis] + 1} * cells[axis];
  }
  // Of equal sides the last: winds mostly blow along x, and should cross few cuts.
  return 2 - static_cast<int>(std::max_element(length.rbegin(), length.rend()) - length.rbegin());
}

// Recursive bisection. A cut keeps the axis that it was first given.
struct Cutter {
  const field::Bricks& bricks;
  std::vector<std::optional<int>> axes;  // by the index of the first block after the cut
  std::vector<std::uint16_t> owners;

  // `weights` begin at index `first`.
  void bisect(std::span<field::Index> places, std::span<const std::uint64_t> weights, std::size_t first) {
    if (places.empty()) return;
    if (weights.size() == 1) {
      for (const field::Index& place : places) owners[bricks.at(place)] = static_cast<std::uint16_t>(first);
      return;
    }
    const std::size_t half = weights.size() / 2;
    const auto sum = [](auto range) { return std::accumulate(range.begin(), range.end(), std::uint64_t{0}); };
    const std::size_t cut =
        (2 * places.size() * sum(weights.first(half)) + sum(weights)) / (2 * sum(weights));
    std::optional<int>& kept = axes[first + half];
    const int axis = kept ? *kept : kept.emplace(longest_axis(places, bricks.shape().cells));
    std::ranges::nth_element(
        places, places.begin() + static_cast<std::ptrdiff_t>(cut), {},
        [&](const field::Index& at) { return std::tuple(at[axis], at[2], at[1], at[0]); });
    bisect(places.first(cut), weights.first(half), first);
    bisect(places.subspan(cut), weights.subspan(half), first + half);
  }
};

}  // namespace

std::vector<std::uint16_t> cut_into_blocks(const field::Bricks& bricks, std::span<const Share> shares) {
  std::vector<field::Index> places(bricks.count());
  for (field::BrickIndex brick = 0; brick < bricks.count(); ++brick) places[brick] = bricks.place_of(brick);
  std::vector<std::uint64_t> even, sized;
  for (const Share& share : shares) {
    even.push_back(share.threads);
    sized.push_back(std::uint64_t{share.threads} * share.size);
  }
  Cutter cutter{bricks, std::vector<std::optional<int>>(shares.size()),
                std::vector<std::uint16_t>(bricks.count())};
  cutter.bisect(places, even, 0);
  if (std::ranges::adjacent_find(shares, std::not_equal_to(), &Share::size) != shares.end())
    cutter.bisect(places, sized, 0);
  return std::move(cutter.owners);
}

}  // namespace tidewright::placement

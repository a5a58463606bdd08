// HEALPix's geometry is that of Górski and others, 2005, The Astrophysical Journal 622, 759.
#include "field/rings/rings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <memory>

#include "field/maths.hpp"

namespace tidewright::field {
namespace {

constexpr std::int32_t lined_side_max =
    256;  // of what is lined up at once, within the processor's second cache

// Within a face, a nested cell's even bits count steps to the north-east, and its odd bits to the north-west.
constexpr std::uint32_t even_bits = 0x5555'5555;

std::int32_t from_even_bits(std::uint32_t bits) {
  bits &= even_bits;
  bits = (bits | bits >> 1) & 0x3333'3333;
  bits = (bits | bits >> 2) & 0x0f0f'0f0f;
  bits = (bits | bits >> 4) & 0x00ff'00ff;
  return static_cast<std::int32_t>((bits | bits >> 8) & 0xffff);
}

constexpr auto in_even_bits = [] {
  std::array<std::int32_t, lined_side_max> all{};
  for (std::int32_t number = 1; number < lined_side_max; ++number)
    all[number] = 4 * all[number / 2] + number % 2;
  return all;
}();

// A nested cell, by its steps from its face's southern corner.
struct InFace {
  std::int32_t face, east, west;

  InFace(const Rings& rings, std::int32_t cell)
      : face(cell >> 2 * std::countr_zero(static_cast<std::uint32_t>(rings.nside))),
        east(from_even_bits(cell) & (rings.nside - 1)),
        west(from_even_bits(cell >> 1) & (rings.nside - 1)) {}

  // Four faces meet at the north pole, four lie on the equator, and four meet at the south pole.
  std::int32_t row(const Rings& rings) const { return (2 - face / 4) * rings.nside + east + west; }
  // Of the cell that is so many steps on.
  Rings::Point point(const Rings& rings, std::int32_t more_east, std::int32_t more_west) const {
    const std::int32_t its_row = row(rings) + more_east + more_west, points = rings.points_in(its_row);
    const std::int32_t eighths = 2 * (face % 4) + (face / 4 == 1 ? 0 : 1);  // of a turn, to the face's middle
    const std::int32_t along = (eighths * (points / 4) + east + more_east - west - more_west) >> 1;
    return {its_row, along < 0 ? along + points : along};
  }
};

// Nested cells that are one cell of a coarser grid. Each ring crosses it once.
struct Diamond {
  std::int32_t first, side;  // the first is its southern corner

  std::int32_t end() const { return first + side * side; }
  // Its part of the ring that is `steps` north of the corner.
  struct Crossing {
    std::int32_t east, west;  // the steps to its first cell
    std::int32_t count, before;
  };
  Crossing crossing(std::int32_t steps) const {
    const std::int32_t west = std::min(steps, side - 1), count = 2 * west - steps + 1;
    return {steps - west, west, count,
            steps < side ? steps * count / 2 : side * side - count * (count + 1) / 2};
  }
};

void for_each_diamond(const Rings& rings, Interval cells, std::int32_t side_max, const auto& visit) {
  for (Diamond diamond{cells.first}; diamond.first < cells.end; diamond.first = diamond.end()) {
    diamond.side = std::min(rings.nside, side_max);
    while (diamond.first % (diamond.side * diamond.side) != 0 || diamond.end() > cells.end) diamond.side /= 2;
    visit(diamond);
  }
}

Interval rows_of(const Rings& rings, Diamond diamond) {
  const std::int32_t south = InFace(rings, diamond.first).row(rings);
  return {south, south + 2 * diamond.side - 1};
}

// Visits what a ring's `own` points have of those that are `wanted`, on each turn, with how many it skips.
void for_each_turn(Interval own, std::int32_t points, Interval wanted, const auto& visit) {
  std::int32_t first = own.first;
  while (first + own.size() > wanted.first) first -= points;
  while (first + own.size() <= wanted.first) first += points;
  for (; first < wanted.end; first += points) {
    const Interval shared = overlap({first, first + own.size()}, wanted);
    visit(shared, shared.first - first);
  }
}

// The diamond's values begin at `place`.
void add_runs(const Rings& rings, Diamond diamond, std::int32_t place, const Patch& patch,
              std::vector<RingRun>& runs, std::size_t enough = SIZE_MAX) {
  const InFace corner(rings, diamond.first);
  const Interval own_rows = rows_of(rings, diamond), rows = overlap(own_rows, patch.rows());
  for (std::int32_t row = rows.first; row < rows.end && runs.size() < enough; ++row) {
    const Diamond::Crossing own = diamond.crossing(row - own_rows.first);
    const std::int32_t first = corner.point(rings, own.east, own.west).along;
    for_each_turn({first, first + own.count}, rings.points_in(row), patch.in(row),
                  [&](Interval points, std::int32_t skipped) {
                    runs.push_back({row, points.first, points.size(), place + own.before + skipped});
                  });
  }
}

void add_ranges(const Rings& rings, Diamond diamond, std::int32_t range_cells, const Patch& patch,
                std::vector<std::int32_t>& ranges) {
  const std::int32_t last = (diamond.end() - 1) / range_cells;
  if (!ranges.empty() && ranges.back() == last) return;
  std::vector<RingRun> runs;
  add_runs(rings, diamond, 0, patch, runs, 1);
  if (runs.empty()) return;
  if (diamond.first / range_cells == last) return ranges.push_back(last);
  for (Diamond quarter{diamond.first, diamond.side / 2}; quarter.first < diamond.end();
       quarter.first = quarter.end())
    add_ranges(rings, quarter, range_cells, patch, ranges);
}

}  // namespace

Rings Rings::healpix(std::int32_t nside, bool is_nested) {
  Rings rings{{0}, nside, is_nested};
  for (std::int32_t ring = 1; ring < 4 * nside; ++ring)
    rings.starts.push_back(rings.cells() + 4 * std::min({ring, nside, 4 * nside - ring}));
  return rings;
}

Rings Rings::gaussian(std::span<const std::int32_t> points_from_north) {
  Rings rings{{0}};
  for (const std::int32_t points : points_from_north) rings.starts.push_back(rings.cells() + points);
  return rings;
}

std::int32_t Rings::longest() const {
  std::int32_t points = 0;
  for (std::int32_t row = 0; row < rows(); ++row) points = std::max(points, points_in(row));
  return points;
}

bool Rings::is_shifted(std::int32_t row) const {
  return nside > 0 && (points_in(row) < 4 * nside || (row + 1 - nside) % 2 == 0);
}

std::string Rings::name() const {
  if (nside > 0) return fmt::format("HEALPix of nside {} in {} order", nside, is_nested ? "nested" : "ring");
  return fmt::format("reduced Gaussian, of {} points in {} rings", cells(), rows());
}

Rings::Point Rings::point_of(std::int32_t cell) const {
  if (is_nested) return InFace(*this, cell).point(*this, 0, 0);
  const auto row = static_cast<std::int32_t>(starts.end() - std::ranges::upper_bound(starts, cell)) - 1;
  return {row, cell - start_of(row)};
}

double Rings::longitude_of(Point point) const {
  return (point.along + (is_shifted(point.row) ? 0.5 : 0)) * 360 / points_in(point.row);
}

void line_up(const Rings& rings, Interval cells, float* values, std::ptrdiff_t stride) {
  if (!rings.is_nested) return;
  const auto nested =
      std::make_unique_for_overwrite<float[]>(std::min(cells.size(), lined_side_max * lined_side_max));
  for_each_diamond(rings, cells, lined_side_max, [&](Diamond diamond) {
    float* to = values + (diamond.first - cells.first) * stride;
    const std::int32_t count = diamond.side * diamond.side;
    if (stride == 1) std::copy_n(to, count, nested.get());
    for (std::int32_t cell = 0; cell < count && stride != 1; ++cell) nested[cell] = to[cell * stride];
    for (std::int32_t steps = 0; steps < 2 * diamond.side - 1; ++steps) {
      const Diamond::Crossing ring = diamond.crossing(steps);
      const std::int32_t *east = &in_even_bits[ring.east], *west = &in_even_bits[ring.west];
#pragma GCC unroll 4
      for (std::ptrdiff_t i = 0; i < ring.count; ++i, to += stride)
        *to = nested[east[i] + std::ptrdiff_t{2} * west[-i]];
    }
  });
}

std::vector<double> healpix_latitudes(std::int32_t nside) {
  std::vector<double> latitudes(std::size_t{4} * nside - 1);
  for (std::int32_t ring = 1; ring < 2 * nside; ++ring) {
    const double radians = ring < nside ? maths::pi / 2 - 2 * maths::asin(ring / (std::sqrt(6.0) * nside))
                                        : maths::asin((4.0 * nside - 2 * ring) / (3.0 * nside));
    latitudes.end()[-ring] = radians / maths::degree;
    latitudes[ring - 1] = -radians / maths::degree;
  }
  return latitudes;
}

std::vector<RingRun> runs_of(const Rings& rings, Interval cells, const Patch& patch) {
  std::vector<RingRun> runs;
  if (rings.is_nested) {
    for_each_diamond(rings, cells, lined_side_max, [&](Diamond diamond) {
      add_runs(rings, diamond, diamond.first - cells.first, patch, runs);
    });
    return runs;
  }
  const Interval rows = overlap(rows_of(rings, cells), patch.rows());
  for (std::int32_t row = rows.end; row-- > rows.first;) {
    const std::int32_t start = rings.start_of(row), count = rings.points_in(row);
    const Interval own = overlap({cells.first - start, cells.end - start}, {0, count});
    for_each_turn(own, count, patch.in(row), [&](Interval points, std::int32_t skipped) {
      runs.push_back({row, points.first, points.size(), start + own.first + skipped - cells.first});
    });
  }
  return runs;
}

std::vector<std::int32_t> ranges_in(const Rings& rings, std::int32_t range_cells, const Patch& patch) {
  std::vector<std::int32_t> ranges;
  if (rings.is_nested) {
    for_each_diamond(rings, {0, rings.cells()}, rings.nside,
                     [&](Diamond face) { add_ranges(rings, face, range_cells, patch, ranges); });
    return ranges;
  }
  for (const RingRun& run : runs_of(rings, {0, rings.cells()}, patch))
    for (std::int32_t range = run.place / range_cells; range <= (run.place + run.count - 1) / range_cells;
         ++range)
      ranges.push_back(range);
  std::ranges::sort(ranges);
  ranges.erase(std::unique(ranges.begin(), ranges.end()), ranges.end());
  return ranges;
}

Interval rows_of(const Rings& rings, Interval cells) {
  if (!rings.is_nested) return {rings.point_of(cells.end - 1).row, rings.point_of(cells.first).row + 1};
  Interval all{rings.rows(), 0};
  for_each_diamond(rings, cells, rings.nside, [&](Diamond diamond) {
    const Interval rows = rows_of(rings, diamond);
    all = {std::min(all.first, rows.first), std::max(all.end, rows.end)};
  });
  return all;
}

std::int32_t middle_of(const Rings& rings, Interval cells) {
  if (!rings.is_nested) return cells.first + cells.size() / 2;
  Diamond largest{};
  for_each_diamond(rings, cells, rings.nside, [&](Diamond diamond) {
    largest = std::ranges::max(largest, diamond, {}, &Diamond::side);
  });
  return largest.first + largest.side * largest.side / 4 * 3;  // where its northern quarter begins
}

}  // namespace tidewright::field

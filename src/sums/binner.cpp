#include "sums/binner.hpp"

#include <limits>

namespace tidewright::sums {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr Step no_bin = Step{1} << 31;  // further from every step than any bin is long

// The lanes that are no longer within their limits. The others count one step more.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] LaneMask count_or_leave(
    LaneMask lanes, const double* __restrict x, const double* __restrict y, const double* __restrict z,
    const field::Vecs& __restrict low, const field::Vecs& __restrict high, const Step* __restrict step,
    const Step* __restrict bin_begin, Step every, std::int64_t* __restrict ones) {
  LaneMask left = 0;
  for (std::uint64_t i = 0; i < field::lanes_max; ++i) {
    const std::uint64_t stays = (x[i] >= low[0][i]) & (x[i] < high[0][i]) & (y[i] >= low[1][i]) &
                                (y[i] < high[1][i]) & (z[i] >= low[2][i]) & (z[i] < high[2][i]) &
                                (std::uint64_t{step[i] - 1 - bin_begin[i]} < every);
    ones[i] += static_cast<std::int64_t>(stays & (lanes >> i));
    left |= (stays ^ 1) << i;
  }
  return left & lanes;
}

// Adds the terms that are of their sum's size, which most are. Returns the other lanes.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] LaneMask add_alike(
    LaneMask lanes, const double* __restrict terms, const std::int64_t* __restrict top,
    std::int64_t* __restrict first, std::int64_t* __restrict second, std::int64_t* __restrict third) {
  std::uint64_t left = 0;
  for (std::uint64_t i = 0; i < field::lanes_max; ++i) {
    const Sum term = Sum::of_nonzero(terms[i]);  // a zero has digits of zero, and changes nothing here
    const std::uint64_t alike = term.top == top[i];
    const auto taken = -static_cast<std::int64_t>(alike & (std::uint64_t{lanes} >> i));
    first[i] += term.digits[0] & taken;
    second[i] += term.digits[1] & taken;
    third[i] += term.digits[2] & taken;
    left |= (alike ^ 1) << i;
  }
  return left & lanes;
}

}  // namespace

void Binner::LaneSums::set(int lane, const Sum& sum) {
  top[lane] = sum.top;
  for (int place = 0; place < Sum::places; ++place) digits[place][lane] = sum.digits[place];
}

void Binner::LaneSums::add(LaneMask lanes, const Lanes<double>& terms) {
  for (LaneMask rest =
           add_alike(lanes, terms.data(), top.data(), digits[0].data(), digits[1].data(), digits[2].data());
       rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    set(lane, at(lane) += Sum::of(terms[lane]));
  }
}

Binner::Line::Line(const std::vector<double>& edges, bool is_longitude) : cuts{-infinity} {
  // The edges are moved by whole turns, and not the particle, which rounding could carry over one.
  for (int turns = is_longitude ? -2 : 0; turns <= (is_longitude ? 1 : 0) && !edges.empty(); ++turns) {
    for (std::size_t i = 0; i < edges.size(); ++i) {
      const double cut = edges[i] + 360 * turns;
      if (cut <= cuts.back()) continue;
      cuts.push_back(cut);
      const bool closes_circle = i == 0 && is_longitude && edges.back() - edges.front() >= 360;
      cells.push_back(static_cast<std::int32_t>(closes_circle ? edges.size() - 1 : i) - 1);
    }
  }
  if (cuts.size() > 2) per_width = (cuts.size() - 2.0) / (cuts.back() - cuts[1]);
  cuts.push_back(infinity);
  cells.push_back(edges.empty() ? 0 : -1);
}

std::int32_t Binner::Line::stretch_of(double x) const {
  const auto guess =
      static_cast<std::int32_t>(std::min(std::max(0.0, (x - cuts[1]) * per_width + 1), cells.size() - 1.0));
  if (x >= cuts[guess] && x < cuts[guess + 1]) return guess;
  std::int32_t first = 0;
  for (auto count = static_cast<std::int32_t>(cells.size()); count > 1;) {  // without branches
    const std::int32_t half = count / 2;
    first = cuts[first + half] <= x ? first + half : first;
    count -= half;
  }
  return first;
}

Binner::Binner(const job::Job& job, std::uint32_t grid, Table& table)
    : grid_(job.grids[grid]),
      index_(grid),
      cells_(job),
      lines_{Line(grid_.edges[0], job.field.radius > 0), Line(grid_.edges[1], false),
             Line(grid_.edges[2], false)},
      table_(table) {}

void Binner::begin(std::uint32_t member) {
  member_ = member;
  bin_begin_.fill(no_bin);
  cell_.fill(outside);
}

void Binner::add(LaneMask lanes, const Terms& terms) {
  LaneMask moved = 0;
  for (LaneMask rest = terms.classes ? lanes : 0; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    moved |= LaneMask{(*terms.classes)[lane] != class_[lane]} << lane;
  }
  moved |= count_or_leave(lanes & ~moved, terms.x.data(), terms.y.data(), terms.z.data(), low_, high_,
                          terms.step.data(), bin_begin_.data(), grid_.every, ones_.data());
  for (; moved != 0; moved &= moved - 1) move(std::countr_zero(moved), terms);
  if (terms.weights) sums_.add(lanes, *terms.weights);
  if (terms.air_weights) air_sums_.add(lanes, *terms.air_weights);
}

void Binner::move(int lane, const Terms& terms) {
  flush(lane);
  ones_[lane] = 1;
  const field::Vec at = {terms.x[lane], terms.y[lane], terms.z[lane]};
  for (int a = 0; a < 3; ++a) {
    if (at[a] >= low_[a][lane] && at[a] < high_[a][lane]) continue;
    const Line& line = lines_[a];
    const std::int32_t stretch = line.stretch_of(at[a]);
    low_[a][lane] = line.cuts[stretch];
    high_[a][lane] = line.cuts[stretch + 1];
    place_[a][lane] = line.cells[stretch];
  }
  if (const Step begun = terms.step[lane] - 1; begun - bin_begin_[lane] >= grid_.every) {
    const std::uint32_t bin = begun / grid_.every;
    bin_begin_[lane] = bin * grid_.every;
    sheet_[lane] = cells_.range_of({index_, member_, bin}).first;
  }
  class_[lane] = terms.classes ? (*terms.classes)[lane] : 0;
  const std::int32_t x = place_[0][lane], y = place_[1][lane], z = place_[2][lane];
  const std::uint64_t row = (class_[lane] * grid_.cells(2) + z) * grid_.cells(1) + y;
  cell_[lane] = (x | y | z) < 0 ? outside : sheet_[lane] + row * grid_.cells(0) + x;
}

void Binner::flush(int lane) {
  if (cell_[lane] != outside && ones_[lane] > 0) {
    table_.add(cell_[lane], grid_.weight.empty() ? Sum::of_ones(ones_[lane]) : sums_.at(lane));
    if (grid_.air_sum != job::Grid::AirSum::none) table_.add(cell_[lane] + grid_.cells(), air_sums_.at(lane));
  }
  ones_[lane] = 0;
  if (!grid_.weight.empty()) sums_.set(lane, {});
  if (grid_.air_sum != job::Grid::AirSum::none) air_sums_.set(lane, {});
}

void Binner::flush() {
  for (int lane = 0; lane < field::lanes_max; ++lane) flush(lane);
}

}  // namespace tidewright::sums

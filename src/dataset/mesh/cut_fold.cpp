#include "dataset/mesh/cut_fold.hpp"

#include <algorithm>

#include "field/grids/quad.hpp"

namespace tidewright::dataset {
namespace {

using field::Vec;
using Row = std::vector<Vec>;

constexpr std::size_t probes_max = 512, votes_min = 4, rows_back_max = 3;
constexpr double latitude_sine_min = 0.7;  // folds are polar. A coastal grid's hairpin bend is none

struct Match {
  std::size_t votes = 0;
  std::int32_t column_sum = 0;
  bool is_in_pieces = false;
};

// Looks for each of `wanted` in `row`, to within a part of a cell. At a fold, the two columns have one sum.
Match match(const Row& wanted, const Row& row, const std::vector<double>& cells, double part) {
  std::map<std::int32_t, std::size_t> votes;
  std::size_t voters = 0;
  for (std::size_t i = 0; i < row.size(); i += 1 + row.size() / probes_max) {
    if (!(std::abs(wanted[i][2]) > latitude_sine_min)) continue;
    std::size_t nearest = i;
    double least = part * cells[i];
    for (std::size_t other = 0; other < row.size(); ++other)
      if (const double apart = field::distance(wanted[i], row[other]); apart < least && other != i) {
        least = apart;
        nearest = other;
      }
    if (std::max(i, nearest) - std::min(i, nearest) <= 1) continue;
    ++voters;
    ++votes[static_cast<std::int32_t>(i + nearest)];
  }
  Match best;
  // Round a pole, points are near each other too, but each pair has a sum of its own.
  std::erase_if(votes, [](auto vote) { return vote.second < votes_min; });
  for (const auto& [sum, count] : votes)
    if (count > best.votes && 4 * count > voters) best = {count, sum};
  best.is_in_pieces = std::ranges::any_of(
      votes, [&](auto vote) { return std::abs(vote.first - best.column_sum) > std::ssize(row) / 2; });
  return best;
}

// The gap that a lost row leaves narrows towards the poles, where it looks like an open fold's one cell.
bool lacks_a_row(const Row& row, const std::vector<double>& cells, std::int32_t column_sum) {
  std::size_t near = 0, far = 0;
  for (std::ptrdiff_t i = 0; i < std::ssize(row); ++i) {
    if (i > column_sum || column_sum - i >= std::ssize(row)) continue;
    const double gap = field::distance(row[i], row[column_sum - i]);
    near += gap < 1.5 * cells[i] ? 1 : 0;
    far += gap > 1.5 * cells[i] ? 1 : 0;
  }
  return far > near;
}

std::optional<CutFold> find_at_edge(const Sheet& sheet, bool swapped, bool reversed) {
  const std::size_t columns = swapped ? sheet.rows : sheet.columns,
                    all = swapped ? sheet.columns : sheet.rows;
  const auto row_at = [&](std::size_t j) {
    Row row(columns, Vec{NAN, NAN, NAN});
    if (reversed) j = all - 1 - j;
    for (std::size_t i = 0; i < columns; ++i)
      if (const field::MeshPoint& point = swapped ? sheet.at(j, i) : sheet.at(i, j); !is_missing(point))
        row[i] = in_space(point);
    return row;
  };
  const auto is_blank = [](const Vec& point) { return std::isnan(point[0]); };
  std::size_t rows = all;
  while (rows > 2 && std::ranges::all_of(row_at(rows - 1), is_blank)) --rows;
  const Row last = row_at(rows - 1), before = row_at(rows - 2);
  Row next(columns);  // where one more row would be
  std::vector<double> cells(columns);
  for (std::size_t i = 0; i < columns; ++i) {
    cells[i] = field::distance(last[i], before[i]);
    for (int a = 0; a < 3; ++a) next[i][a] = 2 * last[i][a] - before[i][a];
  }

  std::optional<CutFold> fold;
  std::size_t votes = 0;
  const auto consider = [&](const Match& found, std::size_t rows_back, bool is_open) {
    if (found.votes <= votes) return;
    votes = found.votes;
    fold = {swapped,
            reversed,
            rows - rows_back / 2,
            is_open,
            {found.column_sum, static_cast<std::int32_t>(rows_back % 2)},
            found.is_in_pieces};
  };
  for (std::size_t back = 0; back <= rows_back_max && back + 2 <= rows; ++back)
    consider(match(last, row_at(rows - 1 - back), cells, 0.25), back, false);
  // A row along the fold may have only one copy of its points.
  if (std::ranges::any_of(last, is_blank)) consider(match(next, before, cells, 0.4), 0, false);
  const Match open = match(next, last, cells, 0.7);
  if (open.is_in_pieces || !lacks_a_row(last, cells, open.column_sum)) consider(open, 0, true);
  return fold;
}

}  // namespace

std::optional<CutFold> find_cut_fold(const Sheet& sheet) {
  if (!sheet.units.empty()) return std::nullopt;
  for (const bool swapped : {false, true})
    for (const bool reversed : {false, true})
      if (const std::optional<CutFold> fold = find_at_edge(sheet, swapped, reversed)) return fold;
  return std::nullopt;
}

}  // namespace tidewright::dataset

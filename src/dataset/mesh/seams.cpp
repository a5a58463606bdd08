#include "dataset/mesh/seams.hpp"

#include <algorithm>

namespace tidewright::dataset {
namespace {

constexpr double same_point = 0.02;  // of a cell
constexpr double rough_copy = 0.25;  // likewise. Rows that stop short of a fold are a whole cell apart
constexpr std::size_t end_rows = 8;  // enough to tell a seam or a fold

// From a point of the last row to the nearest in some row that is not a neighbour by its number.
constexpr std::size_t probes = 16;
struct Across {
  std::size_t from, to = 0;
  double distance = NAN;
};
Across look_across(const Sheet& sheet, std::size_t probe, std::size_t last, std::size_t rows_back) {
  Across nearest{(2 * probe + 1) * sheet.columns / (2 * probes)};
  for (std::size_t apart = sheet.columns / probes; apart <= sheet.columns - sheet.columns / probes; ++apart) {
    const std::size_t to = (nearest.from + apart) % sheet.columns;
    const double distance = sheet.distance(sheet.at(nearest.from, last), sheet.at(to, last - rows_back));
    if (distance < nearest.distance || std::isnan(nearest.distance)) nearest = {nearest.from, to, distance};
  }
  return nearest;
}

// Whether most of the ratios that are numbers are below the limit.
bool mostly_below(double limit, std::size_t count, auto ratio_at) {
  std::size_t below = 0, above = 0;
  for (std::size_t n = 0; n < count; ++n) {
    const double ratio = ratio_at(n);
    below += ratio < limit ? 1 : 0;
    above += ratio >= limit ? 1 : 0;
  }
  return below > 3 * above;
}

std::size_t mirror(const Sheet& sheet, std::size_t column_sum, std::size_t i) {
  return (column_sum + sheet.columns - i) % sheet.columns;
}

// What most of the probes in a row say of a fold, leaving out those that are missing.
std::optional<std::int32_t> vote_on_fold(const Sheet& sheet, std::size_t row, std::size_t rows_back) {
  std::map<std::size_t, std::size_t> votes;
  std::size_t voters = 0;
  for (std::size_t probe = 0; probe < probes; ++probe) {
    const Across across = look_across(sheet, probe, row, rows_back);
    if (std::isnan(across.distance)) continue;
    ++voters;
    ++votes[(across.from + across.to) % sheet.columns];
  }
  for (const auto& [column_sum, count] : votes)
    if (count > std::max(voters, probes / 2) / 2) return column_sum;
  return std::nullopt;
}

// A row that lies along a fold may have only one copy of its points. They are midway between the two halves
// of the row before.
std::optional<std::int32_t> find_half_blank_fold(const Sheet& sheet, std::size_t last) {
  if (std::ranges::none_of(std::span(&sheet.at(0, last), sheet.columns), is_missing)) return std::nullopt;
  const std::optional<std::int32_t> sum = vote_on_fold(sheet, last - 1, 0);
  const bool is_midway =
      sum && mostly_below(rough_copy, sheet.columns, [&](std::size_t i) {
        const double near = sheet.distance(sheet.at(i, last), sheet.at(i, last - 1));
        return std::abs(sheet.distance(sheet.at(i, last), sheet.at(mirror(sheet, *sum, i), last - 1)) / near -
                        1);
      });
  return is_midway ? sum : std::nullopt;
}

// Where blank points face a part of an open fold, the probes there find nothing near, and must not count.
std::optional<std::int32_t> find_partly_blank_open_fold(const Sheet& sheet, std::size_t last) {
  if (std::ranges::none_of(std::span(&sheet.at(0, last), sheet.columns), is_missing)) return std::nullopt;
  const auto cell = [&](std::size_t i) { return sheet.distance(sheet.at(i, last), sheet.at(i, last - 1)); };
  std::map<std::size_t, std::size_t> votes;
  for (std::size_t probe = 0; probe < probes; ++probe)
    if (const Across across = look_across(sheet, probe, last, 0); across.distance < 1.5 * cell(across.from))
      ++votes[(across.from + across.to) % sheet.columns];
  if (votes.empty()) return std::nullopt;
  const std::size_t sum = std::ranges::max_element(votes, {}, [](auto vote) { return vote.second; })->first;
  const bool is_next_row = mostly_below(0.5, sheet.columns, [&](std::size_t i) {
    return std::abs(sheet.distance(sheet.at(i, last - 1), sheet.at(mirror(sheet, sum, i), last)) / cell(i) -
                    2);
  });
  return is_next_row ? std::optional<std::int32_t>(sum) : std::nullopt;
}

// Whether there is a cell, however thin, between this column and the first in every row.
bool stops_short(const Sheet& sheet, std::size_t column, std::size_t first) {
  for (std::size_t j = 0; j < sheet.rows; ++j) {
    const field::MeshPoint& before = sheet.at(column - 1, j);
    if (sheet.distance(before, sheet.at(column, j)) > sheet.distance(before, sheet.at(first, j)) + 1e-12)
      return false;
  }
  return true;
}

}  // namespace

bool trim_seam(Sheet& sheet) {
  constexpr std::size_t columns_min = 8, repeats_max = 4;
  if (sheet.columns < columns_min) return false;
  // NEMO computes the inner columns, and the outer ones are copies that some files leave empty.
  const auto is_blank = [&](std::size_t column) {
    for (std::size_t j = 0; j < sheet.rows; ++j)
      if (!is_missing(sheet.at(column, j))) return false;
    return true;
  };
  std::size_t begin = 0, end = sheet.columns;
  while (begin < repeats_max / 2 && is_blank(begin)) ++begin;
  while (sheet.columns - end < repeats_max / 2 && is_blank(end - 1)) --end;
  // From the first column to another, in cells.
  const auto is_within = [&](double cells, std::size_t column) {
    return mostly_below(cells, sheet.rows, [&](std::size_t j) {
      return sheet.distance(sheet.at(begin, j), sheet.at(column, j)) /
             std::max(sheet.distance(sheet.at(begin, j), sheet.at(begin + 1, j)),
                      sheet.distance(sheet.at(column - 1, j), sheet.at(column, j)));
    });
  };
  const auto keep = [&](std::size_t repeats) {
    const std::size_t columns = end - begin - repeats;
    const std::size_t first = std::clamp((sheet.columns - columns) / 2, begin, begin + repeats);
    sheet.keep(first, columns, sheet.rows);
    sheet.source.first_column = static_cast<std::int32_t>(first);
    return true;
  };
  for (std::size_t repeats = 1; repeats <= repeats_max && begin + repeats + 3 < end; ++repeats)
    if (is_within(stops_short(sheet, end - repeats, begin) ? same_point : rough_copy, end - repeats))
      return keep(repeats);
  const bool comes_back = mostly_below(1, sheet.rows, [&](std::size_t j) {
    return sheet.distance(sheet.at(begin, j), sheet.at(end - 1, j)) /
           sheet.distance(sheet.at(begin, j), sheet.at(end - 2, j));
  });
  return comes_back && is_within(1.5, end - 1) && keep(0);
}

std::optional<Rows> find_seam_along_y(const Sheet& sheet) {
  Sheet ends{sheet.columns, std::min(sheet.rows, 2 * end_rows), {}, sheet.units};
  for (std::size_t j = 0; j < ends.rows; ++j) {
    const field::MeshPoint* row = &sheet.at(0, j < end_rows ? j : sheet.rows - ends.rows + j);
    ends.points.insert(ends.points.end(), row, row + sheet.columns);
  }
  swap_axes(ends);
  const std::size_t before = ends.columns;
  if (!trim_seam(ends)) return std::nullopt;
  return Rows{static_cast<std::size_t>(ends.source.first_column), sheet.rows - (before - ends.columns)};
}

void keep_rows(Sheet& sheet, Rows rows) {
  sheet.source.first_row = static_cast<std::int32_t>(rows.first);
  sheet.points.erase(
      sheet.points.begin(),
      sheet.points.begin() + sheet.source.first_row * static_cast<std::ptrdiff_t>(sheet.columns));
  sheet.rows = rows.count;
  sheet.points.resize(sheet.rows * sheet.columns);
}

void swap_axes(Sheet& sheet) {
  std::vector<field::MeshPoint> points;
  points.reserve(sheet.points.size());
  for (std::size_t i = 0; i < sheet.columns; ++i)
    for (std::size_t j = 0; j < sheet.rows; ++j) points.push_back(sheet.at(i, j));
  sheet.points = std::move(points);
  std::swap(sheet.columns, sheet.rows);
  sheet.source.swaps_axes = true;
}

void reverse_rows(Sheet& sheet) {
  for (std::size_t j = 0; j < sheet.rows / 2; ++j)
    std::swap_ranges(&sheet.at(0, j), &sheet.at(0, j) + sheet.columns, &sheet.at(0, sheet.rows - 1 - j));
  sheet.source.reverses_rows = true;
}

Fold fold_at_first_row(const Sheet& sheet) {
  Sheet end{sheet.columns, std::min(sheet.rows, end_rows), {}, sheet.units};
  end.points.assign(sheet.points.data(), sheet.points.data() + end.columns * end.rows);
  reverse_rows(end);
  return trim_fold(end);
}

bool is_an_ocean_along_y(const Sheet& sheet, bool needs_fold) {
  Sheet turned = sheet;
  swap_axes(turned);
  if (!sheet.units.empty() || !trim_seam(turned)) return false;
  double south = 90, north = -90;
  for (const field::MeshPoint& point : sheet.points) {
    south = std::fmin(south, point.y);
    north = std::fmax(north, point.y);
  }
  return (!needs_fold && north - south > 90) || fold_at_first_row(turned) != Fold::none ||
         trim_fold(turned) != Fold::none;
}

Fold trim_fold(Sheet& sheet) {
  constexpr std::size_t rows_back_max = 3;
  if (sheet.rows < rows_back_max + 2 || sheet.columns < 2 * probes) return Fold::none;
  std::size_t last = sheet.rows - 1;
  while (last > rows_back_max + 1 &&
         std::ranges::all_of(std::span(&sheet.at(0, last), sheet.columns), is_missing))
    --last;
  const auto is_within = [&](double cells, std::size_t rows_back) {
    return mostly_below(cells, probes, [&](std::size_t probe) {
      const Across across = look_across(sheet, probe, last, rows_back);
      return across.distance / sheet.distance(sheet.at(across.from, last), sheet.at(across.from, last - 1));
    });
  };
  for (std::size_t rows_back = 0; rows_back <= rows_back_max; ++rows_back) {
    if (!is_within(rough_copy, rows_back)) continue;
    sheet.keep(0, sheet.columns, last + 1 - rows_back / 2);
    const std::optional<std::int32_t> sum = find_fold(sheet, rows_back % 2);
    if (!sum) return Fold::none;  // all of the row is at a pole
    sheet.source.closed_fold = {*sum, static_cast<std::int32_t>(rows_back % 2)};
    return Fold::closed;
  }
  if (const std::optional<std::int32_t> sum = find_half_blank_fold(sheet, last)) {
    sheet.keep(0, sheet.columns, last + 1);
    sheet.source.closed_fold = {*sum, 0};
    return Fold::closed;
  }
  // A last row that rings a pole is near itself too, but nearest to the points that come next in it.
  const bool is_narrow = mostly_below(0.25, sheet.columns - 1, [&](std::size_t i) {
    return sheet.distance(sheet.at(i, last), sheet.at(i + 1, last)) /
           sheet.distance(sheet.at(i, last), sheet.at(i, last - 1));
  });
  const bool is_ring = is_narrow || mostly_below(1, probes, [&](std::size_t probe) {
                         const Across across = look_across(sheet, probe, last, 0);
                         const std::size_t apart = (across.to + sheet.columns - across.from) % sheet.columns;
                         if (std::isnan(across.distance)) return across.distance;
                         return std::min(apart, sheet.columns - apart) == sheet.columns / probes ? 0.0 : 1.0;
                       });
  if (is_ring || !(is_within(1.5, 0) || find_partly_blank_open_fold(sheet, last))) return Fold::none;
  sheet.keep(0, sheet.columns, last + 1);
  return Fold::open;
}

std::optional<std::int32_t> find_fold(const Sheet& sheet, std::size_t rows_back) {
  const std::optional<std::int32_t> sum = vote_on_fold(sheet, sheet.rows - 1, rows_back);
  return sum || rows_back > 0 ? sum : find_partly_blank_open_fold(sheet, sheet.rows - 1);
}

void join_edges(Sheet& sheet, bool is_periodic) {
  // Without a seam, the column across the fold may have been cut off.
  const auto point_across = [&](std::size_t column_sum, std::size_t i, std::size_t j) {
    const bool is_there = is_periodic || (i <= column_sum && column_sum - i < sheet.columns);
    return is_there ? sheet.at(mirror(sheet, column_sum, i), j) : field::MeshPoint{NAN, NAN};
  };
  const std::size_t last = sheet.rows - 1;
  const std::optional<std::int32_t> fold = sheet.source.fold;
  if (sheet.source.has_added_row()) {
    sheet.points.resize(++sheet.rows * sheet.columns);
    for (std::size_t i = 0; i < sheet.columns; ++i)
      sheet.at(i, last + 1) = fold ? point_across(*fold, i, last) : sheet.at(i, 0);
  }
  const std::optional<field::ClosedFold>& closed = sheet.source.closed_fold;
  for (std::size_t i = 0; i < sheet.columns && closed; ++i) {
    field::MeshPoint& own = sheet.at(i, last);
    const std::size_t across = mirror(sheet, closed->column_sum, i);
    const field::MeshPoint other = point_across(closed->column_sum, i, last - closed->rows_back);
    const bool is_copy = closed->rows_back > 0 || across < i;
    if (is_missing(own) ||
        (is_copy && sheet.distance(own, other) < 2 * rough_copy * sheet.distance(own, sheet.at(i, last - 1))))
      own = {other.x, other.y, own.u_closed, own.v_closed};
  }
}

}  // namespace tidewright::dataset

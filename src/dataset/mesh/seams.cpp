#include "dataset/mesh/seams.hpp"

#include <algorithm>

namespace tidewright::dataset {
namespace {

constexpr double same_point = 0.02;  // of a cell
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
    if (is_within(same_point, end - repeats)) return keep(repeats);
  const bool comes_back = mostly_below(1, sheet.rows, [&](std::size_t j) {
    return sheet.distance(sheet.at(begin, j), sheet.at(end - 1, j)) /
           sheet.distance(sheet.at(begin, j), sheet.at(end - 2, j));
  });
  return comes_back && is_within(1.5, end - 1) && keep(0);
}

std::optional<bool> find_seam_along_y(const Sheet& sheet) {
  Sheet ends{sheet.columns, std::min(sheet.rows, 2 * end_rows), {}, sheet.units};
  for (std::size_t j = 0; j < ends.rows; ++j) {
    const field::MeshPoint* row = &sheet.at(0, j < end_rows ? j : sheet.rows - ends.rows + j);
    ends.points.insert(ends.points.end(), row, row + sheet.columns);
  }
  swap_axes(ends);
  const std::size_t before = ends.columns;
  return trim_seam(ends) ? std::optional(ends.columns < before) : std::nullopt;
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
    if (!is_within(same_point, rows_back)) continue;
    sheet.keep(0, sheet.columns, last + 1 - rows_back / 2);
    const std::optional<std::int32_t> sum = find_fold(sheet, rows_back % 2);
    if (!sum) return Fold::none;  // all of the row is at a pole
    sheet.source.closed_fold = {*sum, static_cast<std::int32_t>(rows_back % 2)};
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
  if (is_ring || !is_within(1.5, 0)) return Fold::none;
  sheet.keep(0, sheet.columns, last + 1);
  return Fold::open;
}

std::optional<std::int32_t> find_fold(const Sheet& sheet, std::size_t rows_back) {
  std::map<std::size_t, std::size_t> votes;
  for (std::size_t probe = 0; probe < probes; ++probe) {
    const Across across = look_across(sheet, probe, sheet.rows - 1, rows_back);
    const std::size_t fold = (across.from + across.to) % sheet.columns;
    if (!std::isnan(across.distance) && ++votes[fold] > probes / 2) return fold;
  }
  return std::nullopt;
}

void join_fold(Sheet& sheet) {
  const std::size_t last = sheet.rows - 1;
  const auto mirror = [&](std::int32_t sum, std::size_t i) {
    return (sum + sheet.columns - i) % sheet.columns;
  };
  if (const std::optional<std::int32_t> fold = sheet.source.fold) {
    sheet.points.resize(++sheet.rows * sheet.columns);
    for (std::size_t i = 0; i < sheet.columns; ++i) sheet.at(i, last + 1) = sheet.at(mirror(*fold, i), last);
  }
  const std::optional<field::ClosedFold>& closed = sheet.source.closed_fold;
  for (std::size_t i = 0; i < sheet.columns && closed; ++i) {
    field::MeshPoint& own = sheet.at(i, last);
    const std::size_t across = mirror(closed->column_sum, i);
    const field::MeshPoint other =
        closed->rows_back == 0 ? sheet.at(std::min(i, across), last) : sheet.at(across, last - 1);
    if (sheet.distance(own, other) < 5 * same_point * sheet.distance(own, sheet.at(i, last - 1)))
      own = {other.x, other.y, own.u_closed, own.v_closed};
  }
}

}  // namespace tidewright::dataset

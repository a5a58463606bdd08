#include "dataset/mesh/sheet.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "dataset/cf/packing.hpp"
#include "dataset/formats.hpp"
#include "field/description.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

namespace maths = field::maths;
using field::MeshPoint, field::Vec;

constexpr std::uint64_t points_max = 32'000'000;  // a node holds about 30 bytes for each
constexpr double same_point = 0.02;               // of a cell

// From a point of the last row to the nearest in some row that is not a neighbour by its number.
constexpr std::size_t probes = 16;
struct Across {
  std::size_t from, to = 0;
  double distance = NAN;
};
Across look_across(const Sheet& sheet, std::size_t probe, std::size_t row) {
  Across nearest{(2 * probe + 1) * sheet.columns / (2 * probes)};
  for (std::size_t apart = sheet.columns / probes; apart <= sheet.columns - sheet.columns / probes; ++apart) {
    const std::size_t to = (nearest.from + apart) % sheet.columns;
    const double distance = sheet.distance(sheet.at(nearest.from, sheet.rows - 1), sheet.at(to, row));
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

Vec in_space(const MeshPoint& point) {
  const double x = point.x * maths::degree, y = point.y * maths::degree;
  return {maths::cos(y) * maths::cos(x), maths::cos(y) * maths::sin(x), maths::sin(y)};
}

MeshPoint on_sphere(const Vec& vector) {
  const auto [x, y, z] = vector;
  return {maths::atan2(y, x) / maths::degree, maths::atan2(z, maths::hypot(x, y)) / maths::degree};
}

double Sheet::distance(const MeshPoint& a, const MeshPoint& b) const {
  if (!units.empty()) return maths::hypot(a.x - b.x, a.y - b.y);
  const Vec p = in_space(a), q = in_space(b);
  return maths::hypot(maths::hypot(p[0] - q[0], p[1] - q[1]), p[2] - q[2]);
}

void Sheet::keep(std::size_t first_column, std::size_t new_columns, std::size_t new_rows) {
  for (std::size_t j = 0; j < new_rows; ++j)
    std::memmove(&points[j * new_columns], &at(first_column, j), new_columns * sizeof(MeshPoint));
  columns = new_columns;
  rows = new_rows;
  points.resize(columns * rows);
}

std::uint64_t hash_of(const Sheet& sheet, const field::Description& field) {
  std::uint64_t hash = 0;
  std::vector<double> row = {field.radius, field.axes[0].period};
  for (std::size_t j = 0; j < sheet.rows; ++j, row.clear()) {
    for (std::size_t i = 0; i < sheet.columns; ++i) {
      const auto [x, y, u_closed, v_closed] = sheet.at(i, j);
      const bool is_missing = std::isnan(x + y);
      row.insert(row.end(),
                 {is_missing ? 1e300 : x, is_missing ? 0 : y, (u_closed ? 1.0 : 0) + (v_closed ? 2 : 0)});
    }
    hash = XXH3_64bits_withSeed(row.data(), row.size() * sizeof(double), hash);
  }
  return hash;
}

Result<> add_array(Sheet& sheet, platform::Objects& objects, const Container& container,
                   field::MeshArray where) {
  const auto refuse = [&](const std::string& why) {
    return cf::refusal(where.file.object.path, where.name, why);
  };
  if (container.find(where.name) == nullptr) return refuse("it is no longer there; submit the job again");
  Array array = *container.find(where.name);
  if (!array.refusal.empty()) return refuse(array.refusal);
  const std::size_t rank = array.dimensions.size(), count = values_in(array.shape());
  if (rank < 2 || array.type == Type::other || count == 0 ||
      values_in({array.dimensions[rank - 2].length, array.dimensions[rank - 1].length}) != count)
    return refuse("it is not one number for each point of a grid; name others in [field] coordinates");
  if (count > points_max)
    return refuse(
        fmt::format("it has over {} points, which is too many for a mesh; cut out a region", points_max));
  // Longitudes are often turned to another range, and left with the old one's limits.
  for (const char* limit : {"valid_range", "valid_min", "valid_max"}) array.attributes.erase(limit);
  const Result<cf::Packing> packing = cf::Packing::of(array);
  if (!packing) return refuse(packing.error().message);
  const std::size_t fast = array.dimensions[rank - 1].length,
                    columns = where.is_transposed ? count / fast : fast;
  const bool is_x = sheet.source.arrays.empty();
  if (!is_x && (columns != sheet.columns || count != sheet.points.size()))
    return refuse(fmt::format("its shape is not that of \"{}\"; correct [field] coordinates",
                              sheet.source.arrays[0].name));

  Bytes stored(count * size_of(array.type));
  const Selection whole{Shape(rank, 0), array.shape(), stored.data()};
  Pages pages;
  TW_TRY(container.read({objects, pages}, *container.find(where.name), {&whole, 1}));
  if (is_x) sheet = {columns, count / columns, std::vector<MeshPoint>(count)};
  for (std::size_t n = 0; n < count; ++n) {
    const double value = packing->unpack(with_type(array.type, [&](auto zero) {
      return static_cast<double>(load<decltype(zero)>(&stored[n * sizeof zero]));
    }));
    MeshPoint& point = where.is_transposed ? sheet.at(n / fast, n % fast) : sheet.points[n];
    (is_x ? point.x : point.y) = std::abs(value) < 1e12 ? value : NAN;
  }
  sheet.source.arrays.push_back(std::move(where));
  return {};
}

Result<Sheet> read_sheet(platform::Objects& objects, std::span<const field::MeshArray> arrays,
                         const std::string& wind) {
  Sheet sheet;
  for (const field::MeshArray& where : arrays) {
    Buffered buffered(objects);
    const OpenContainer container = open_container(buffered, where.format, where.file, {{wind}, true});
    TW_TRY(container);
    TW_TRY(add_array(sheet, objects, **container, where));
  }
  return sheet;
}

Sheet sheet_of_axes(const cf::Coordinate& x, const cf::Coordinate& y) {
  Sheet sheet{x.points.size(),
              y.points.size(),
              {},
              cf::has_any_of(x.units, {"deg"}) ? "" : x.units,
              fmt::format("\"{}\" and \"{}\"", x.name, y.name),
              {.axes = {x.points, y.points}}};
  if (sheet.columns * sheet.rows > points_max) return {};
  for (const double north : y.points)
    for (const double east : x.points) sheet.points.push_back({east, north});
  return sheet;
}

void unrotate(Sheet& sheet, const std::vector<double>& pole) {
  const double pole_longitude = pole[0], pole_latitude = pole[1];
  sheet.source.pole = pole;
  const double sine = maths::sin(pole_latitude * maths::degree),
               cosine = maths::cos(pole_latitude * maths::degree);
  for (MeshPoint& point : sheet.points) {
    const Vec v = in_space({point.x - pole[2], point.y});
    point = on_sphere({sine * v[0] - cosine * v[2], v[1], cosine * v[0] + sine * v[2]});
    point.x = std::remainder(point.x + pole_longitude + 180, 360);
  }
  sheet.origin += fmt::format(", about a pole at {}, {}", pole_longitude, pole_latitude);
}

Sheet corners_between(const Sheet& centres) {
  Sheet corners{centres.columns - 1, centres.rows - 1, {}, centres.units, "midway between " + centres.origin,
                centres.source};
  corners.source.are_centres = true;
  for (std::size_t j = 0; j < corners.rows; ++j)
    for (std::size_t i = 0; i < corners.columns; ++i) {
      Vec mean{};
      for (int k = 0; k < 4; ++k) {
        const MeshPoint& centre = centres.at(i + k % 2, j + k / 2);
        const Vec v = centres.units.empty() ? in_space(centre) : Vec{centre.x, centre.y};
        for (int a = 0; a < 3; ++a) mean[a] += v[a] / 4;
      }
      corners.points.push_back(centres.units.empty() ? on_sphere(mean) : MeshPoint{mean[0], mean[1]});
    }
  return corners;
}

void close_faces(Sheet& corners, const Sheet& mask) {
  const auto is_dry = [&](std::size_t i, std::size_t j) {
    return i < mask.columns && j < mask.rows && !(mask.at(i, j).x > 0.5);
  };
  for (std::size_t j = 0; j < corners.rows; ++j)
    for (std::size_t i = 0; i < corners.columns; ++i) {
      corners.at(i, j).u_closed = is_dry(i, j + 1) || is_dry(i + 1, j + 1);
      corners.at(i, j).v_closed = is_dry(i + 1, j) || is_dry(i + 1, j + 1);
    }
  corners.source.mask = mask.source.arrays[0];
}

void forget_placeholders(Sheet& sheet) {
  std::vector<MeshPoint*> placeholders;
  for (std::size_t j = 0; j < sheet.rows; ++j)
    for (std::size_t i = 0; i < sheet.columns; ++i) {
      MeshPoint& point = sheet.at(i, j);
      const auto repeats = [&](std::size_t column, std::size_t row) {
        return column < sheet.columns && row < sheet.rows && sheet.at(column, row).x == point.x &&
               sheet.at(column, row).y == point.y;
      };
      if ((repeats(i - 1, j) || repeats(i + 1, j)) && (repeats(i, j - 1) || repeats(i, j + 1)))
        placeholders.push_back(&point);
    }
  for (MeshPoint* point : placeholders) point->x = point->y = NAN;
}

bool trim_seam(Sheet& sheet) {
  constexpr std::size_t columns_min = 8, repeats_max = 4;
  if (sheet.columns < columns_min) return false;
  // From the first column to another, in cells.
  const auto is_within = [&](double cells, std::size_t column) {
    return mostly_below(cells, sheet.rows, [&](std::size_t j) {
      return sheet.distance(sheet.at(0, j), sheet.at(column, j)) /
             std::max(sheet.distance(sheet.at(0, j), sheet.at(1, j)),
                      sheet.distance(sheet.at(column - 1, j), sheet.at(column, j)));
    });
  };
  for (std::size_t repeats = 1; repeats <= repeats_max; ++repeats) {
    const std::size_t columns = sheet.columns - repeats, first = repeats / 2;
    if (!is_within(same_point, columns)) continue;
    // NEMO computes the inner columns, and the outer ones are copies that some files leave empty.
    sheet.keep(first, columns, sheet.rows);
    sheet.source.first_column = static_cast<std::int32_t>(first);
    return true;
  }
  return is_within(1.5, sheet.columns - 1);
}

bool trim_fold(Sheet& sheet) {
  constexpr std::size_t rows_back_max = 3;
  if (sheet.rows < rows_back_max + 2 || sheet.columns < 2 * probes) return true;
  const std::size_t last = sheet.rows - 1;
  const auto is_within = [&](double cells, std::size_t rows_back) {
    return mostly_below(cells, probes, [&](std::size_t probe) {
      const Across across = look_across(sheet, probe, last - rows_back);
      return across.distance / sheet.distance(sheet.at(across.from, last), sheet.at(across.from, last - 1));
    });
  };
  for (std::size_t rows_back = 0; rows_back <= rows_back_max; ++rows_back) {
    if (!is_within(same_point, rows_back)) continue;
    sheet.keep(0, sheet.columns, sheet.rows - rows_back / 2);
    return true;
  }
  // A last row that rings a pole is near itself too, but only where its cells are much narrower than tall.
  const bool is_ring = mostly_below(0.25, sheet.columns - 1, [&](std::size_t i) {
    return sheet.distance(sheet.at(i, last), sheet.at(i + 1, last)) /
           sheet.distance(sheet.at(i, last), sheet.at(i, last - 1));
  });
  return is_ring || !is_within(1.5, 0);
}

std::optional<std::int32_t> find_fold(const Sheet& sheet) {
  std::map<std::size_t, std::size_t> votes;
  for (std::size_t probe = 0; probe < probes; ++probe) {
    const Across across = look_across(sheet, probe, sheet.rows - 1);
    const std::size_t fold = (across.from + across.to) % sheet.columns;
    if (!std::isnan(across.distance) && ++votes[fold] > probes / 2) return fold;
  }
  return std::nullopt;
}

void add_row_across(Sheet& sheet, std::int32_t fold) {
  sheet.points.resize(++sheet.rows * sheet.columns);
  for (std::size_t i = 0; i < sheet.columns; ++i)
    sheet.at(i, sheet.rows - 1) = sheet.at((fold + sheet.columns - i) % sheet.columns, sheet.rows - 2);
  sheet.source.fold = fold;
}

}  // namespace tidewright::dataset

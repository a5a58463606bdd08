#include "dataset/mesh/sheet.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "dataset/cf/packing.hpp"
#include "dataset/formats.hpp"
#include "field/description.hpp"
#include "field/grids/quad.hpp"

namespace tidewright::dataset {
namespace {

namespace maths = field::maths;
using field::MeshPoint, field::Vec;

constexpr std::uint64_t points_max = 32'000'000;  // a node holds about 30 bytes for each

bool is_same(const MeshPoint& a, const MeshPoint& b) { return a.x == b.x && a.y == b.y; }

// Of a point, by its place in the sheet. Beyond an edge it is its own.
std::array<std::size_t, 4> neighbours_of(const Sheet& sheet, std::size_t at) {
  const std::size_t i = at % sheet.columns, j = at / sheet.columns;
  return {i > 0 ? at - 1 : at, i + 1 < sheet.columns ? at + 1 : at, j > 0 ? at - sheet.columns : at,
          j + 1 < sheet.rows ? at + sheet.columns : at};
}

// It is many times further from each neighbour than that is from any of its own.
bool is_stray(const Sheet& sheet, std::size_t at) {
  constexpr double ratio_min = 4;
  const MeshPoint& point = sheet.points[at];
  const auto apart = [&](const MeshPoint& a, const MeshPoint& b) {
    return field::rough_distance({a.x, a.y}, {b.x, b.y}, sheet.units.empty());
  };
  bool is_far = false;
  for (const std::size_t next : neighbours_of(sheet, at)) {
    const MeshPoint& neighbour = sheet.points[next];
    const double leap = apart(point, neighbour);
    if (!(leap > 0)) continue;
    for (const std::size_t further : neighbours_of(sheet, next)) {
      const double step = apart(neighbour, sheet.points[further]);
      if (is_same(sheet.points[further], point) || !(step > 0)) continue;
      if (leap <= ratio_min * step) return false;
      is_far = true;
    }
  }
  return is_far;
}

// It is between its neighbours along neither axis, though they are as far apart as those beside them.
bool is_out_of_line(const Sheet& sheet, std::size_t at) {
  const std::size_t i = at % sheet.columns, j = at / sheet.columns;
  if (i == 0 || j == 0 || i + 1 == sheet.columns || j + 1 == sheet.rows) return false;
  const auto apart = [&](std::size_t a, std::size_t b) {
    const MeshPoint &p = sheet.points[a], &q = sheet.points[b];
    return field::rough_distance({p.x, p.y}, {q.x, q.y}, sheet.units.empty());
  };
  const auto is_out = [&](std::size_t along, std::size_t aside) {
    const std::size_t before = at - along, after = at + along;
    const double back = apart(at, before), on = apart(at, after), span = apart(before, after);
    if (back == 0 || on == 0) return true;
    return std::max(back, on) > 1.25 * span &&
           2 * span > std::min(apart(before - aside, after - aside), apart(before + aside, after + aside));
  };
  return is_out(1, sheet.columns) && is_out(sheet.columns, 1);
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
      const bool is_known = !is_missing(sheet.at(i, j));
      row.insert(row.end(),
                 {is_known ? x : 1e300, is_known ? y : 0, (u_closed ? 1.0 : 0) + (v_closed ? 2 : 0)});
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
  const std::size_t rank = array.dimensions.size();
  Shape shape = array.shape();
  Shape plane = shape;
  if (const std::uint8_t repeats = where.repeated_along.value_or(0);
      rank == 3 && repeats < rank) {  // SheetFiles has seen that the others repeat the first
    shape[repeats] = std::min<std::uint64_t>(shape[repeats], 1);
    plane.erase(plane.begin() + repeats);
  }
  const std::size_t count = values_in(shape);
  if (rank < 2 || array.type == Type::other || count == 0 ||
      values_in({plane.end()[-2], plane.back()}) != count)
    return refuse("it is not one number for each point of a grid; name others in [field] coordinates");
  if (count > points_max)
    return refuse(
        fmt::format("it has over {} points, which is too many for a mesh; cut out a region", points_max));
  // Longitudes are often turned to another range, and left with the old one's limits.
  for (const char* limit : {"valid_range", "valid_min", "valid_max"}) array.attributes.erase(limit);
  const Result<cf::Packing> packing = cf::Packing::of(array);
  if (!packing) return refuse(packing.error().message);
  const std::size_t fast = plane.back(), columns = where.is_transposed ? count / fast : fast;
  const bool is_x = sheet.source.arrays.empty();
  if (!is_x && (columns != sheet.columns || count != sheet.points.size()))
    return refuse(fmt::format("its shape is not that of \"{}\"; correct [field] coordinates",
                              sheet.source.arrays[0].name));

  Bytes stored(count * size_of(array.type));
  const Selection whole{Shape(rank, 0), shape, stored.data()};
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
    const Purpose purpose =
        where.format == field::Format::zarr ? Purpose{{where.name}} : Purpose{{wind}, true};
    const OpenContainer container = open_container(buffered, where.format, where.file, purpose);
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
    // If both poles are true ones, rounding must not decide the longitudes of a row that lies there.
    const double tilt = std::abs(pole_latitude) == 90 && std::abs(point.y) == 90 ? 0 : cosine;
    point = on_sphere({sine * v[0] - tilt * v[2], v[1], tilt * v[0] + sine * v[2]});
    point.x = std::remainder(point.x + pole_longitude + 180, 360);
  }
  sheet.origin += fmt::format(", about a pole at {}, {}", pole_longitude, pole_latitude);
}

Sheet corners_between(Sheet centres) {
  if (centres.points.empty()) return centres;
  forget_placeholders(centres);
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
  // A stray that is repeated along a line may pass close to its true place, so its repeats go with it.
  std::vector<std::size_t> strays;
  std::vector<bool> is_listed(sheet.points.size());
  const auto list = [&](std::size_t at) {
    is_listed[at] = true;
    strays.push_back(at);
    placeholders.push_back(&sheet.points[at]);
  };
  for (std::size_t at = 0; at < sheet.points.size(); ++at)
    if (is_stray(sheet, at) || is_out_of_line(sheet, at)) list(at);
  while (!strays.empty()) {
    const std::size_t at = strays.back();
    strays.pop_back();
    for (const std::size_t next : neighbours_of(sheet, at))
      if (!is_listed[next] && is_same(sheet.points[next], sheet.points[at])) list(next);
  }
  for (MeshPoint* point : placeholders) point->x = point->y = NAN;
}

}  // namespace tidewright::dataset

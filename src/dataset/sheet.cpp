#include "dataset/sheet.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "dataset/paths.hpp"
#include "field/description.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

namespace maths = field::maths;
using field::MeshPoint, field::Vec;

// Every process that traces holds about 70 bytes for each.
constexpr std::uint64_t points_max = 16'000'000;
constexpr double same_point = 0.02;  // of a cell

Vec in_space(const MeshPoint& point) {
  const double x = point.x * maths::degree, y = point.y * maths::degree;
  return {maths::cos(y) * maths::cos(x), maths::cos(y) * maths::sin(x), maths::sin(y)};
}

MeshPoint on_sphere(const Vec& v) {
  return {maths::atan2(v[1], v[0]) / maths::degree,
          maths::atan2(v[2], maths::hypot(v[0], v[1])) / maths::degree};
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

double Sheet::distance(const MeshPoint& a, const MeshPoint& b) const {
  if (!units.empty()) return maths::hypot(a.x - b.x, a.y - b.y);
  const Vec p = in_space(a), q = in_space(b);
  return maths::hypot(maths::hypot(p[0] - q[0], p[1] - q[1]), p[2] - q[2]);
}

Result<> SheetFiles::open() {
  std::vector<std::string> paths;
  if (!request_.mesh.empty()) {
    Result<std::vector<std::string>> found = expand(objects_, request_, request_.mesh);
    TW_TRY(found);
    if (found->size() != 1)
      return bad_input(
          fmt::format("{} files match \"{}\"; name one in [field] mesh", found->size(), request_.mesh));
    paths = std::move(*found);
  }
  paths.push_back(wind_.path);
  for (const std::string& path : paths) {
    Buffered buffered(objects_);
    // A store's mesh is often the model's own NetCDF file.
    const field::Format format =
        path != wind_.path && path.ends_with(".nc") ? field::Format::netcdf : request_.format;
    const Result<field::File> file = find_file(buffered, format, path);
    TW_TRY(file);
    const OpenContainer container = open_container(buffered, format, *file, {{wind_.name}, true});
    TW_TRY(container);
    files_.emplace_back(path, *container);
  }
  return {};
}

SheetFiles SheetFiles::without_mesh() const {
  SheetFiles own = *this;
  own.files_ = {files_.back()};
  return own;
}

bool SheetFiles::has(const std::string& name) const {
  return std::ranges::any_of(files_, [&](const auto& file) { return file.second->find(name) != nullptr; });
}

Result<Sheet> SheetFiles::read_one(const std::string& name) const {
  const auto file = std::ranges::find_if(files_, [&](const auto& each) { return each.second->find(name); });
  if (file == files_.end())
    return wind_.refuse(
        fmt::format("its grid needs \"{}\"; name the file that has it in [field] mesh", name));
  Array array = *file->second->find(name);
  const auto refuse = [&](const std::string& why) { return cf::refusal(file->first, name, why); };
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

  Bytes stored(count * size_of(array.type));
  const Selection whole{Shape(rank, 0), array.shape(), stored.data()};
  Pages pages;
  TW_TRY(file->second->read({objects_, pages}, *file->second->find(name), {&whole, 1}));
  const Dimension &slow = array.dimensions[rank - 2], &fast = array.dimensions[rank - 1];
  const bool is_transposed = slow.name == wind_.dimension_names[0] || fast.name == wind_.dimension_names[1];
  Sheet sheet{(is_transposed ? slow : fast).length, (is_transposed ? fast : slow).length,
              std::vector<MeshPoint>(count)};
  for (std::size_t n = 0; n < count; ++n) {
    const double value = packing->unpack(with_type(array.type, [&](auto zero) {
      return static_cast<double>(load<decltype(zero)>(&stored[n * sizeof zero]));
    }));
    (is_transposed ? sheet.at(n / fast.length, n % fast.length) : sheet.points[n]).x =
        std::abs(value) < 1e12 ? value : NAN;
  }
  const auto given = request_.units.find(name);
  sheet.units = given != request_.units.end() ? given->second : array.text("units");
  sheet.origin = file->first;
  return sheet;
}

Result<Sheet> SheetFiles::read(const std::string& x, const std::string& y) const {
  Result<Sheet> sheet = read_one(x);
  TW_TRY(sheet);
  const Result<Sheet> other = x == y ? sheet : read_one(y);
  TW_TRY(other);
  const auto refuse = [&](const std::string& why) { return cf::refusal(other->origin, y, why); };
  if (other->columns != sheet->columns || other->rows != sheet->rows)
    return refuse(fmt::format("its shape is not that of \"{}\"; correct [field] coordinates", x));
  for (std::size_t n = 0; n < other->points.size(); ++n) sheet->points[n].y = other->points[n].x;
  if (x == y) return sheet;

  sheet->origin = fmt::format("\"{}\" and \"{}\" in {}", x, y, sheet->origin);
  if (cf::conversion(sheet->units, "m") && cf::conversion(other->units, sheet->units) == 1) return sheet;
  const auto in_degrees = [](const std::string& name, const std::string& units) {
    return cf::has_any_of(units, {"deg"}) ||
           (units.empty() && cf::has_any_of(name, {"lon", "lat", "glam", "gphi"}));
  };
  if (!in_degrees(x, sheet->units) || !in_degrees(y, other->units))
    return refuse(
        fmt::format("it and \"{}\" are not both in degrees, or both in metres; give their units under "
                    "[field.units]",
                    x));
  sheet->units.clear();
  if (std::ranges::any_of(sheet->points, [](const MeshPoint& p) { return std::abs(p.y) > 90.001; }))
    return refuse("it goes beyond a pole; if the grid is flat, give its units under [field.units]");
  return sheet;
}

Sheet sheet_of_axes(const cf::Coordinate& x, const cf::Coordinate& y) {
  Sheet sheet{x.points.size(),
              y.points.size(),
              {},
              cf::has_any_of(x.units, {"deg"}) ? "" : x.units,
              fmt::format("\"{}\" and \"{}\"", x.name, y.name)};
  if (sheet.columns * sheet.rows > points_max) return {};
  for (const double north : y.points)
    for (const double east : x.points) sheet.points.push_back({east, north});
  return sheet;
}

void unrotate(Sheet& sheet, double pole_longitude, double pole_latitude) {
  const double sine = maths::sin(pole_latitude * maths::degree),
               cosine = maths::cos(pole_latitude * maths::degree);
  for (MeshPoint& point : sheet.points) {
    const Vec v = in_space(point);
    point = on_sphere({sine * v[0] - cosine * v[2], v[1], cosine * v[0] + sine * v[2]});
    point.x = std::remainder(point.x + pole_longitude + 180, 360);
  }
  sheet.origin += fmt::format(", about a pole at {}, {}", pole_longitude, pole_latitude);
}

Sheet corners_between(const Sheet& centres) {
  Sheet corners{centres.columns - 1, centres.rows - 1, {}, centres.units, "midway between " + centres.origin};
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

Seam trim_seam(Sheet& sheet) {
  constexpr std::size_t columns_min = 8, repeats_max = 4;
  if (sheet.columns < columns_min) return {};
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
    std::vector<MeshPoint> kept;
    for (std::size_t j = 0; j < sheet.rows; ++j)
      kept.insert(kept.end(), &sheet.at(first, j), &sheet.at(first, j) + columns);
    sheet.points = std::move(kept);
    sheet.columns = columns;
    return {true, static_cast<std::int32_t>(first)};
  }
  return {is_within(1.5, sheet.columns - 1)};
}

bool trim_fold(Sheet& sheet) {
  constexpr std::size_t probes = 16, rows_back_max = 3;
  if (sheet.rows < rows_back_max + 2 || sheet.columns < 2 * probes) return true;
  const std::size_t last = sheet.rows - 1;
  // From points of the last row to the nearest in an earlier row that is not a neighbour by its number.
  const auto is_within = [&](double cells, std::size_t rows_back) {
    return mostly_below(cells, probes, [&](std::size_t probe) {
      const std::size_t i = (2 * probe + 1) * sheet.columns / (2 * probes);
      double nearest = NAN;
      for (std::size_t apart = sheet.columns / probes; apart <= sheet.columns - sheet.columns / probes;
           ++apart)
        nearest = std::fmin(nearest, sheet.distance(sheet.at(i, last),
                                                    sheet.at((i + apart) % sheet.columns, last - rows_back)));
      return nearest / sheet.distance(sheet.at(i, last), sheet.at(i, last - 1));
    });
  };
  for (std::size_t rows_back = 0; rows_back <= rows_back_max; ++rows_back) {
    if (!is_within(same_point, rows_back)) continue;
    sheet.rows -= rows_back / 2;
    sheet.points.resize(sheet.rows * sheet.columns);
    return true;
  }
  // A last row that rings a pole is near itself too, but only where its cells are much narrower than tall.
  const bool is_ring = mostly_below(0.25, sheet.columns - 1, [&](std::size_t i) {
    return sheet.distance(sheet.at(i, last), sheet.at(i + 1, last)) /
           sheet.distance(sheet.at(i, last), sheet.at(i, last - 1));
  });
  return is_ring || !is_within(1.5, 0);
}

}  // namespace tidewright::dataset

// The points of a mesh as files give them, and what is done to them before they are a grid.
#pragma once

#include <cmath>

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

struct Sheet {
  std::size_t columns = 0, rows = 0;
  std::vector<field::MeshPoint> points;  // x fastest
  std::string units;                     // empty for degrees
  std::string origin;                    // in words
  field::MeshSource source;              // all that has been done so far

  field::MeshPoint& at(std::size_t i, std::size_t j) { return points[j * columns + i]; }
  const field::MeshPoint& at(std::size_t i, std::size_t j) const { return points[j * columns + i]; }
  // Roughly, and in no unit. NaN if either point is missing.
  double distance(const field::MeshPoint& a, const field::MeshPoint& b) const;
  void keep(std::size_t first_column, std::size_t new_columns, std::size_t new_rows);
};

inline bool is_missing(const field::MeshPoint& point) { return std::isnan(point.x + point.y); }
field::Vec in_space(const field::MeshPoint& point);  // the unit vector
field::MeshPoint on_sphere(const field::Vec& vector);
// With all else of the field that its Locator depends on.
std::uint64_t hash_of(const Sheet& sheet, const field::Description& field);

// The first array of a sheet gives its shape and x, and the second gives y.
Result<> add_array(Sheet& sheet, platform::Objects& objects, const Container& container,
                   field::MeshArray where);
// The same, from files that are not open. `wind` is the name of the first wind.
Result<Sheet> read_sheet(platform::Objects& objects, std::span<const field::MeshArray> arrays,
                         const std::string& wind);
Sheet sheet_of_axes(const cf::Coordinate& x, const cf::Coordinate& y);
// From rotated longitudes and latitudes to true ones. `pole` is as in MeshSource.
void unrotate(Sheet& sheet, const std::vector<double>& pole);
// The corners between each four centres that are not placeholders.
Sheet corners_between(Sheet centres);
// Closes the faces beside each dry centre. The first centre lies before the first corner.
void close_faces(Sheet& corners, const Sheet& mask);
// Models write one number on the land that they left out, or at single points of it. These become missing.
void forget_placeholders(Sheet& sheet);

}  // namespace tidewright::dataset

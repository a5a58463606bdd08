// The points of a mesh as files give them, and what is done to them before they are a grid.
#pragma once

#include "dataset/cf/survey.hpp"
#include "field/mesh.hpp"

namespace tidewright::dataset {

struct Sheet {
  std::size_t columns = 0, rows = 0;
  std::vector<field::MeshPoint> points;  // x fastest
  std::string units;                     // empty for degrees
  std::string origin;                    // in words

  field::MeshPoint& at(std::size_t i, std::size_t j) { return points[j * columns + i]; }
  const field::MeshPoint& at(std::size_t i, std::size_t j) const { return points[j * columns + i]; }
  // Roughly, and in no unit. NaN if either point is missing.
  double distance(const field::MeshPoint& a, const field::MeshPoint& b) const;
};

// The arrays of the request's mesh file, and else those of the wind's own.
class SheetFiles {
 public:
  SheetFiles(platform::Objects& objects, const Request& request, const cf::Survey& wind)
      : objects_(objects), request_(request), wind_(wind) {}
  Result<> open();

  SheetFiles without_mesh() const;
  bool has(const std::string& name) const;
  Result<Sheet> read(const std::string& x, const std::string& y) const;

 private:
  Result<Sheet> read_one(const std::string& name) const;  // into x

  platform::Objects& objects_;
  const Request& request_;
  const cf::Survey& wind_;
  std::vector<std::pair<std::string, std::shared_ptr<const Container>>> files_;  // by path
};

Sheet sheet_of_axes(const cf::Coordinate& x, const cf::Coordinate& y);
// From rotated longitudes and latitudes to true ones.
void unrotate(Sheet& sheet, double pole_longitude, double pole_latitude);
// The corners between each four centres.
Sheet corners_between(const Sheet& centres);
// Models write one number all over the land that they left out. Such points become missing.
void forget_placeholders(Sheet& sheet);

struct Seam {
  bool is_periodic = false;
  std::int32_t first_column = 0;  // of the files, that is kept
};
// Finds whether the last column meets the first, and drops the columns that repeat others.
Seam trim_seam(Sheet& sheet);
// For a periodic sheet. Drops a last row whose cells only repeat those across a tripolar fold. False if there
// is a fold, but the rows stop short of it.
bool trim_fold(Sheet& sheet);

}  // namespace tidewright::dataset

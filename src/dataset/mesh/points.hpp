// Where the files put a mesh's points: in arrays that a model or SGRID names, or on the axes of a map.
#pragma once

#include "dataset/mesh/files.hpp"

namespace tidewright::dataset {

// How far the cells' centres are numbered ahead of the faces: centre k + shift lies between faces k and k
// + 1. Nothing unless each pair of faces has one. Both ascend.
std::optional<std::int32_t> shift_between(const std::vector<double>& faces,
                                          const std::vector<double>& centres);
// u has the faces along x and v those along y, and each has the centres that the other lacks.
std::optional<std::array<std::int32_t, 2>> shifts_of_axes(const cf::Survey& u, const cf::Survey& v);

// It refers to all that it is given.
class PointFinder {
 public:
  PointFinder(const Request& request, const cf::Survey& u, const cf::Survey& v, const SheetFiles& files)
      : request_(request), u_(u), v_(v), files_(files) {}

  bool has_mapping() const;  // a projection or a rotated pole that says where the axes lie
  bool is_on_axes() const;   // for a C-grid: the components' own axes say where they are
  // The padding of the centres, if SGRID says that u and v are on a C-grid's faces.
  std::optional<std::array<std::int32_t, 2>> sgrid_shifts() const;

  Result<Sheet> read_points() const;  // of an A-grid
  Result<Sheet> read_corners(Staggering staggering) const;

 private:
  Result<Sheet> on_earth(Sheet sheet) const;
  Result<Sheet> read_sgrid_corners() const;
  Result<Sheet> read_roms_corners() const;

  const Request& request_;
  const cf::Survey &u_, &v_;
  const SheetFiles& files_;
};

}  // namespace tidewright::dataset

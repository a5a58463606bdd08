// The part of the audit that needs a grid's points in the files' own order.
#pragma once

#include "dataset/mesh/files.hpp"

namespace tidewright::dataset {

struct Points {
  const Request& request;
  const cf::Survey& wind;
  const SheetFiles& files;
  const Sheet& sheet;
  bool are_winds_along = false;  // its rows and columns
  bool runs_backward = false;    // u blows against the order of the columns
};

struct PointDoubt {
  Error refusal;
  // It is void unless one cell has both, as it has not if the mesh leaves that cell out.
  std::optional<std::array<field::MeshPoint, 2>> in_cell;
};

std::vector<PointDoubt> audit_points(const Points& points);
// The first that stands, once the field has its mesh.
Result<> refuse_any(const std::vector<PointDoubt>& doubts, const field::Description& field);

// The same for a grid that is its axes.
Result<> audit_axes(const Request& request, const cf::Survey& wind, const field::Description& field);

}  // namespace tidewright::dataset

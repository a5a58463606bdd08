// Levels whose heights are given point by point, as a description has them.
#pragma once

#include <span>

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

struct HeightNames {
  std::vector<std::string> terms;  // none if the files have none
  std::string terrain;             // may be empty
};

// Those that the job names, or else those of the wind's producer that are among the variables `seen`.
HeightNames name_heights(const cf::Survey& wind, const Request& request,
                         const std::vector<std::string>& seen);
tl::unexpected<Error> refusal_without_heights(const cf::Survey& wind);
// Of the heights of the levels or of the ground, in any one file.
Result<> check_above_the_sea(const cf::Survey& heights);

// Finds which variables are on the faces between layers, and which in their middles. Afterwards all `surveys`
// have the same z, which counts the field's levels. The field has its variables, and no axes yet.
Result<> stack_levels(const Request& request, std::span<std::optional<cf::Survey>> surveys,
                      field::Description& field);

// Once the field has its axes: gives each variable the number of points that it has along each.
void fit_to_axes(field::Description& field);

// A few points along the diagonal of the heights' first level.
std::vector<field::Index> sample_points(const field::Description& field, std::uint32_t snapshot);
// The sum of those variables, each times its to_grid_units, on the line through a point along one axis.
Result<std::vector<double>> read_line(platform::Objects& objects, const field::Description& field,
                                      std::uint32_t snapshot, const std::vector<std::uint32_t>& variables,
                                      field::Index point, int axis);

// Reads a column of that snapshot, which shows at which end the ground is, and becomes the axis.
Result<> measure_levels(platform::Objects& objects, field::Description& field, std::uint32_t snapshot);

}  // namespace tidewright::dataset

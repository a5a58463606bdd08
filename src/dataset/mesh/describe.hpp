// Curvilinear grids, maps and C-grids: which kind the files are on, and where its points are.
#pragma once

#include <map>
#include <span>

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// Each variable as its first file has it: the wind, then the scalars.
using Surveys = std::span<const std::optional<cf::Survey>>;

// For each horizontal wind, and each Direction::toward that it has: the first file with that.
using Directions = std::array<std::map<std::string, cf::Survey>, 2>;

bool needs_mesh(const Request& request, Surveys surveys);

// Sets the axes, the radius, z_positive and the mesh. Of the variables, which are there already, it sets the
// offsets, and the signs of to_grid_units. It refuses whatever the files and
// the request leave in doubt.
Result<> describe_mesh(platform::Objects& objects, const Request& request, Surveys surveys,
                       const Directions& directions, field::Description& field);

// Sets what each variable's fill values mean, once the grid is known.
Result<> describe_land(const Request& request, const cf::Survey& wind, field::Description& field);

}  // namespace tidewright::dataset

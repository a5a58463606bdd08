// What a variable's levels are, and which way they run. Hybrid and sigma levels are often labelled as
// pressures, and tracing on those nominal pressures misses by tens of kilometres in a few hours.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Coordinate;
struct Survey;

// An ocean model's levels that follow the sea floor.
Result<> refuse_sigma_of_the_sea(const Variable& variable);

// `found` has its axes as the file labels them. This gives z its direction, and puts pressures in place of
// the labels of hybrid levels. It refuses levels that neither the file nor the job explains.
Result<> read_levels(const Variable& variable, Survey& found);

// Whether that standard name is of a vertical coordinate that means what its values say.
bool names_a_plain_level(const std::string& standard_name);

// It is a height that its producer never changes, and has one time at most.
bool gives_steady_heights(const Variable& variable, const Coordinate& axis);

}  // namespace tidewright::dataset::cf

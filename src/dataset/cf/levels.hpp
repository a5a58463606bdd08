// Whether levels are what their units say. Hybrid and sigma levels are often labelled as pressures, and
// tracing on those nominal pressures misses by tens of kilometres in a few hours.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

// What hints that the levels follow the ground, as a phrase. Empty if nothing does.
// `points` are the values of the variable's z coordinate, which it must have.
std::string hint_of_model_levels(const Variable& variable, const std::vector<double>& points);

}  // namespace tidewright::dataset::cf

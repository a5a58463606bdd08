// Which arrays hold the surface pressure, and whether as its logarithm.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Survey;

// Those with its standard name or a usual name. If there are none, those with a usual name of its logarithm.
std::vector<std::string> find_surface_pressures(const Container& container);

// Sets what `found` says of the surface pressure. It has the variable's dimensions.
Result<> read_ground(const Variable& variable, Survey& found);

}  // namespace tidewright::dataset::cf

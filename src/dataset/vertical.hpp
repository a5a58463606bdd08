// The ground, hybrid levels and the temperature, as a description has them.
#pragma once

#include <span>

#include "dataset/cf/survey.hpp"
#include "dataset/paths.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// The variable that the request names; or on hybrid levels, the one that the files offer; or else empty.
// `paths` are one member's, and it looks into as few as it can.
Result<std::string> name_surface_pressure(platform::Objects& objects, const Request& request,
                                          std::span<const Paths> paths);

// The field has its axes and variables, and knows which are the surface pressure and the temperature.
// `surveys` are of each variable's first file.
Result<> describe_vertical(std::span<const std::optional<cf::Survey>> surveys, field::Description& field);

// Refuses a surface pressure whose sample, of that snapshot, has no value that the Earth's could have.
Result<> check_ground(platform::Objects& objects, const Request& request, const field::Description& field,
                      std::uint32_t snapshot);

}  // namespace tidewright::dataset

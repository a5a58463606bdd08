// The ground, hybrid levels and the temperature, as a description has them.
#pragma once

#include <span>

#include "dataset/cf/survey.hpp"
#include "dataset/heights.hpp"
#include "dataset/paths.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// The variables that say where the levels and the ground are. Each may be empty.
struct VerticalNames {
  std::string surface_pressure;
  HeightNames heights;
};

// Those that the request names; or on model levels, those that the files offer.
// `paths` are one member's, and it looks into as few as it can.
Result<VerticalNames> name_vertical(platform::Objects& objects, const Request& request,
                                    std::span<const Paths> paths);

// The field has its axes and variables, and knows which are the surface pressure and the temperature.
// `surveys` are of each variable's first file.
Result<> describe_vertical(std::span<const std::optional<cf::Survey>> surveys, field::Description& field);

// For a third wind in m/s on levels of pressure: notes that bricks hold it in Pa/s, and gives it those units.
Result<> take_speed_as_omega(cf::Survey& w, field::Description& field);

// Refuses a surface pressure whose sample, of that snapshot, has no value that the Earth's could have.
Result<> check_ground(platform::Objects& objects, const Request& request, const field::Description& field,
                      std::uint32_t snapshot);

}  // namespace tidewright::dataset

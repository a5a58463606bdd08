// The air's pressure on levels whose heights are given point by point, as a description has it.
#pragma once

#include <span>

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// The field has its variables, and knows which are its Pressures and its temperature.
Result<> describe_pressures(std::span<const std::optional<cf::Survey>> surveys, field::Description& field);

// If the field has Pressures: refuses them unless, in a few columns of that snapshot, they bear the weight of
// the air that they and the temperature give. So a perturbation, or wrong units, cannot pass for them.
Result<> check_pressures(platform::Objects& objects, const field::Description& field, std::uint32_t snapshot);

}  // namespace tidewright::dataset

// An archive such as ARCO-ERA5 keeps the surface pressure apart from its model levels, in a second store that
// has variables of the same names on levels of pressure. A job with `half_levels` means the model's.
#pragma once

#include <span>

#include "dataset/cf/variable.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {

// For Request::model_levels: those of the wind in the first or the last of one member's files, if they are
// numbered, and that file has no surface pressure.
std::optional<Dimension> find_levels_without_ground(platform::Objects& objects, const Request& request,
                                                    std::span<const Paths> paths);

// The levels whose variables are passed over in this file. Null unless it is such a second store.
const Dimension* levels_to_pass_over(const Container& container, const Request& request);

}  // namespace tidewright::dataset

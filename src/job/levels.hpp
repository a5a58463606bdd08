// The keys of [field] that say what the levels are.
#pragma once

#include "dataset/cf/request.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Reads levels, half_levels, surface_pressure and temperature. The request has its folder.
void read_levels(const Section& field, dataset::Request& request);

}  // namespace tidewright::job

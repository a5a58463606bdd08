// The keys of [field] that say what kind of grid the files are on, and what their land and their time are.
#pragma once

#include "dataset/cf/request.hpp"
#include "job/section.hpp"

namespace tidewright::job {

void read_ocean_keys(const Section& field, dataset::Request& request);

}  // namespace tidewright::job

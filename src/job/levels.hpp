// The keys of [field] that say what the levels are.
#pragma once

#include "dataset/cf/request.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Reads the keys of docs/levels.md. The request has its folder.
void read_levels(const Section& field, dataset::Request& request);

}  // namespace tidewright::job

// The keys of [field] that say how snapshots are dated and spaced, and how members pair.
#pragma once

#include "dataset/cf/request.hpp"
#include "job/section.hpp"

namespace tidewright::job {

void read_series_keys(const Section& field, dataset::Request& request);

}  // namespace tidewright::job

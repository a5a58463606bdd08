// Has the holders of a job's records add them up on a grid.
#pragma once

#include "client/results.hpp"

namespace tidewright::client {

// Of a complete job. `mapped` comes from job::with_grid_of_records, and both must outlive the source. It is
// asked only for the members [first, end), and is quickest when asked for them bin by bin.
sums::SheetSource sheets_of_records(const Results& results, const job::Job& mapped, std::uint32_t first,
                                    std::uint32_t end);

}  // namespace tidewright::client

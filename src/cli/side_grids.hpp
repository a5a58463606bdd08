// `run` removes its cluster, so each grid that does not go to its output is written beside that.
#pragma once

#include "export/grid_export.hpp"

namespace tidewright::cli {

// One for each of the job's grids but `main.grid`, into OUT.grid-NAME with the ending of `main.out`, or
// .parquet if only that can hold it. They have passed exports::check(). A grid is written as its sums, unless
// one of `quantities`, each NAME=QUANTITY[,MOLAR_MASS], says otherwise.
Result<std::vector<exports::GridRequest>> side_grids(const job::Job& job, const exports::GridRequest& main,
                                                     const std::vector<std::string>& quantities);

}  // namespace tidewright::cli

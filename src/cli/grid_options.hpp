// --grid, and the options that say what to write of it.
#pragma once

#include <CLI/CLI.hpp>

#include "client/results.hpp"
#include "export/grid_export.hpp"

namespace tidewright::cli {

// Of a job that is done.
Result<> export_grid(const client::Results& results, const exports::GridRequest& request);
// The same, for a grid that only `job` has, which is otherwise that of the results.
Result<> export_grid(const client::Results& results, const exports::GridRequest& request, const job::Job& job,
                     const sums::SheetSource& source);

// Of a job that is not done: the time bins that are complete.
Result<> export_partial_grid(client::Results results, exports::GridRequest request);

const std::map<std::string, exports::Quantity>& quantities_by_name();

// `request.grid` stays empty unless --grid is given. `request.out` is left to the caller.
// Returns the option --grid.
CLI::Option* add_grid_options(CLI::App& command, exports::GridRequest& request);

}  // namespace tidewright::cli

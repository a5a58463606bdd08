// --grid, and the options that say what to write of it.
#pragma once

#include <CLI/CLI.hpp>

#include "export/grid_export.hpp"

namespace tidewright::cli {

// `request.grid` stays empty unless --grid is given. `request.out` is left to the caller.
// Returns the option --grid.
CLI::Option* add_grid_options(CLI::App& command, exports::GridRequest& request);

}  // namespace tidewright::cli

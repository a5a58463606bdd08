// Conditions on records, for the commands that take one.
#pragma once

#include <CLI/CLI.hpp>

#include "client/results.hpp"

namespace tidewright::cli {

CLI::Option* add_where_option(CLI::App& command, std::optional<std::string>& where);
// Keeps those of the selection's trajectories that meet the condition, at any time. Returns its source.
Result<std::string> keep_where(const std::string& where, const client::Results& results, bool survivors,
                               job::Selection& selection);
// A condition in a Python file may read any other, so `out` is not replaced without --overwrite.
Result<> check_condition_spares(const std::string& condition, const std::string& out, bool overwrite);

}  // namespace tidewright::cli

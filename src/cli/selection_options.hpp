// The options that choose a part of a job's results.
#pragma once

#include <CLI/CLI.hpp>

#include "client/results.hpp"

namespace tidewright::cli {

struct SelectionOptions {
  std::vector<std::string> ids, members, times, variables;
  std::optional<std::string> ids_file;
};

std::vector<CLI::Option*> add_selection_options(CLI::App& command, SelectionOptions& options);
Result<job::Selection> selection_in(const SelectionOptions& options, const job::Job& job);
// Refuses a job that is not done, unless --partial was given. `verb` is the command.
Result<> check_done(const client::Results& results, bool partial, std::string_view verb);
// After reading a job that was cancelled or has failed.
void warn_of_losses(const client::Results& results);

}  // namespace tidewright::cli

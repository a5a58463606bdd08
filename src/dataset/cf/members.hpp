// The ensemble members that one file has of one variable.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Members {
  std::vector<double> numbers;            // in the file's order; empty if it gives none
  std::vector<std::string> labels;        // if those numbers are only places, and it has strings for them
  std::vector<std::string> loose_labels;  // or else strings that repeat, or the label of its only member
};

Result<Members> read_members(const Variable& variable);

}  // namespace tidewright::dataset::cf

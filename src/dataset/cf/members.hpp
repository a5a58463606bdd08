// The ensemble members that one file has of one variable.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Members {
  enum class Kind { numbered, labelled, unnamed };  // labels that repeat name nothing

  Kind kind = Kind::unnamed;
  std::string along;            // their dimension, or the number of the only one
  std::vector<double> numbers;  // in the file's order; places unless they are numbered; empty if it has none
  std::vector<std::string> labels;
  bool is_selected = false;  // it has no members, but a label shows that it was one
  std::string named_in;      // an attribute that shows the same
};

Result<Members> read_members(const Variable& variable);

}  // namespace tidewright::dataset::cf

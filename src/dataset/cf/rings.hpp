// Whether a variable is on a ring grid, HEALPix or reduced Gaussian, and on which.
#pragma once

#include "dataset/cf/variable.hpp"
#include "field/rings/rings.hpp"

namespace tidewright::dataset::cf {

struct Survey;

// The place of its dimension of cells, if the file or the job says that it is on a ring grid. This needs only
// the headers, and no Variable::find_roles().
std::optional<int> find_cells(const Variable& variable);

// What to add to the refusal of a variable with one horizontal dimension, if that could be a ring grid's.
std::string hint_at_rings(const Variable& variable);

// For a variable with such a dimension: sets the rings, and the axes of x and y that they are spread over.
Result<> read_rings(const Variable& variable, Survey& found);

// Refuses it if a coordinate says that its cells are other ones, or in another order. It reads all of them.
Result<> check_cells(const Variable& variable, const Survey& found);

}  // namespace tidewright::dataset::cf

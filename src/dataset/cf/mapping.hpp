// From CF's grid mappings to the words that PROJ understands.
#pragma once

#include "base/result.hpp"
#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

// A PROJ string or WKT. `metres` is what a unit of the map's axes amounts to. The error says what is lacking.
Result<std::string> projection_of(const Array& mapping, double metres);

bool has_flattening(const Array& mapping);

// For a variable whose axes would be taken as they are. Refuses it if its file tells of a map or a pole.
Result<> refuse_unnamed_map(const Variable& variable);

}  // namespace tidewright::dataset::cf

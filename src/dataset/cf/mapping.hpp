// From CF's grid mappings to the words that PROJ understands.
#pragma once

#include "base/result.hpp"
#include "dataset/array.hpp"

namespace tidewright::dataset::cf {

// A PROJ string or WKT. `metres` is what a unit of the map's axes amounts to. The error says what is lacking.
Result<std::string> projection_of(const Array& mapping, double metres);

}  // namespace tidewright::dataset::cf

// What a height is counted from.
#pragma once

#include "dataset/cf/survey.hpp"

namespace tidewright::dataset::cf {

// Nothing, if it does not say.
std::optional<field::Datum> datum_of(const Array& array);

// Whether the sea's level is named only for something else, as in "the model top is 20 km above sea level".
bool places_something_else(const std::string& description);

// Of the variable and of its levels, once those are read.
void read_datums(const Variable& variable, Survey& found);

}  // namespace tidewright::dataset::cf

// What a height is counted from.
#pragma once

#include "dataset/cf/survey.hpp"

namespace tidewright::dataset::cf {

// Nothing, if it does not say.
std::optional<field::Datum> datum_of(const Array& array);

// For levels whose datum is `either`.
inline constexpr std::string_view how_to_say_the_datum =
    R"(if the levels are altitudes, set [field] z_above = "sea"; if heights above the ground, set [field] z_above = "ground")";

// Of the variable and of its levels, once those are read.
void read_datums(const Variable& variable, Survey& found);

}  // namespace tidewright::dataset::cf

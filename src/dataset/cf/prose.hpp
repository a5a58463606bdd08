// What a header says in free text. That may contradict other evidence, but never settles a question.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

inline constexpr std::array descriptions = {"long_name", "description", "comment"};

// In lower case, each with a space on either side. A hyphen between letters parts words; any other is kept.
std::string words_of(const std::string& description);

// The first of its descriptions whose words_of() have one of the phrases. Empty if none has.
std::string description_with(const Array& array, Words phrases);

// Which way values are said to be positive.
enum class Said { nothing, up, down, unknown };

// Of one attribute, by its name and its text. It is `unknown` if it speaks of a sign in a way that is not
// understood.
Said sign_in(const std::string& name, const std::string& text);

}  // namespace tidewright::dataset::cf

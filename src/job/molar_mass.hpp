// A molar mass is in g/mol wherever it is given.
#pragma once

#include "job/section.hpp"

namespace tidewright::job {

// Nothing is lighter than hydrogen, and no gas is as heavy as the upper bound.
constexpr bool is_a_molar_mass(double grams) { return grams >= 1 && grams <= 2000; }
constexpr std::string_view molar_mass_rule = "must be in g/mol, from 1 to 2000, such as 44.01 for CO2";

// Of the key `molar_mass`. It throws a Mistake.
inline double molar_mass_in(const Section& section) {
  const double grams = section.positive("molar_mass", "44.01");
  if (!is_a_molar_mass(grams)) section.refuse("molar_mass", molar_mass_rule);
  return grams;
}

}  // namespace tidewright::job

// The coefficients of hybrid sigma-pressure levels, wherever a file keeps them. docs/levels.md lists the
// places.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Hybrid {
  std::vector<double> ap, b;     // in Pa; for each of the variable's levels, in the file's order
  std::string surface_pressure;  // the variable that the file names, if it does
  // A refusal, if nothing in this file says from which end its levels are numbered. Another's may.
  std::string unproven;

  // Over the standard surface pressure.
  std::vector<double> pressures() const;
};

// `labels` are the values of the variable's z coordinate, and `evidence` is why they seem to follow the
// ground. It refuses, with the key to set, unless the file or the job says for certain where the levels are.
Result<Hybrid> find_hybrid(const Variable& variable, const std::vector<double>& labels,
                           const std::string& evidence);

// Whether it is a name under which coefficients are looked for.
bool names_a_coefficient(const std::string& name);

}  // namespace tidewright::dataset::cf

// The coefficients of hybrid sigma-pressure levels, wherever a file keeps them. docs/levels.md lists the
// places.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Hybrid {
  std::vector<double> ap, b;     // in Pa; for each of the variable's levels, in the file's order
  std::string surface_pressure;  // the variable that the file names, if it does

  // Over the standard surface pressure.
  std::vector<double> pressures() const;
};

// `labels` are the values of the variable's z coordinate, and `hint` is why they seem to follow the ground.
// It refuses, with the key to set, unless the file or the job says for certain where the levels are.
Result<Hybrid> find_hybrid(const Variable& variable, const std::vector<double>& labels,
                           const std::string& hint);

// The array that holds the surface pressure or its logarithm, by its name or its standard name. Or empty.
std::string find_surface_pressure(const Container& container);
bool is_logarithm_of_pressure(const Array& array);

}  // namespace tidewright::dataset::cf

// What a file says of a scalar that may be a flux through the ground, such as heat or rain. It refuses
// nothing that is in doubt, since most physics do not need to know: job/surface_inputs.hpp does.
#pragma once

#include "dataset/cf/times.hpp"

namespace tidewright::dataset::cf {

struct SurfaceFlux {
  std::optional<bool> counts_upward;  // of heat, if all the evidence agrees
  // For each time, the seconds that end then, over which it was summed or averaged. NaN if that is unknown,
  // 0 for an instant, and negative for a mean dated by its middle. Empty if nothing speaks of a period.
  std::vector<double> periods;
  bool is_mean_by_bounds = false, is_all_rain = false;  // as in field::Variable
};

SurfaceFlux read_surface_flux(const Variable& variable, const Times& times);

}  // namespace tidewright::dataset::cf

// FieldView::disperse(), which every form of tw::Dispersion calls. A lone particle takes the same loops.
#include <tidewright/dispersion.hpp>

#include "base/vectors.hpp"
#include "physics/calls/float_mode.hpp"
#include "physics/dispersion/crossing.hpp"
#include "physics/dispersion/weather.hpp"
#include "physics/view/field_view.hpp"

namespace tidewright::physics {
namespace {

using detail::OfAir;

constexpr double karman = 0.4, heat_capacity = 1005, freezing = 273.15;
constexpr double depth_min = 100, friction_min = 0.01;
constexpr double surface_layer = 30;  // metres, from which dry deposition takes
constexpr double height_min = 0.1;    // under which all is as it is there
constexpr double rain_min = 0.01;     // mm/h
constexpr double last_share = 1e-9;   // of what a particle has deposited, at which it deposits the rest
constexpr double loss_max = 30;       // an exponent that leaves less than that

// The particles of a batch that are in a boundary layer, side by side.
struct alignas(64) Walkers {
  Lanes<float> height, depth, friction, per_obukhov, seconds;
  Lanes<float> thinning;  // the slope of the logarithm of the air's density
  Lanes<float> fall;      // m/s
  std::array<Lanes<float>, 3> eddies;
  std::array<Lanes<std::uint32_t>, 4> seeds;
  std::array<Lanes<float>, 2> moved;  // metres along the wind and across it
  // Of those distances, over all first eddies. The covariance is with the last eddy.
  std::array<Lanes<float>, 2> variance, covariance;
  Lanes<float> seconds_low, sunk;  // in the surface layer; the second is the settling speed times that time
  int count = 0;

  bool has_the_layers_of(const Walkers& other) const {
    for (int n = 0; n < count; ++n)
      if (depth[n] != other.depth[n] || friction[n] != other.friction[n] ||
          per_obukhov[n] != other.per_obukhov[n] || thinning[n] != other.thinning[n])
        return false;
    return true;
  }

  void repeat_first(int i) {
    for (Lanes<float>* each : {&height, &depth, &friction, &per_obukhov, &seconds, &thinning, &fall,
                               &eddies[0], &eddies[1], &eddies[2]})
      (*each)[i] = (*each)[0];
    for (auto& words : seeds) words[i] = words[0];
  }
};

#define TW_VECTOR_LOOPS "physics/dispersion/step_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

void FieldView::disperse(const Dispersion& settings, detail::Parcels& parcels) const {
  if (!FloatMode::is_usual()) return in_usual_mode([&] { disperse(settings, parcels); });
  if (parcels.is_batch) parcels.lanes = in_batch(parcels.lanes);
  for (int axis = 0; settings.is_turbulent() && radius() == 0 && axis < 2; ++axis) check_axis(axis);
  if (pascals_per_unit() == 0) check_axis(2);
  // The standard atmosphere never freezes near the ground.
  if ((settings.snow_washout != settings.washout || settings.snow_rainout != settings.rainout) &&
      !(field_.vertical.temperature && field_.vertical.has_air()))
    complaint_.misuse(
        "cannot tell snow from rain; name field.temperature, and where z is a height field.level_pressures, "
        "or "
        "remove snow_washout and snow_rainout");
  if (const std::string why =
          job::why_rain_counts_twice(field_, settings.rain.variable, settings.convective_rain.variable);
      !why.empty())
    complaint_.misuse("cannot use its convective_rain: " + why);
  Weather weather(*this, field_, complaint_, readings_, parcels);
  TW_IN_VECTORS(sampler_.set(), take_step(settings, parcels, weather));
}

}  // namespace tidewright::physics

// Air's answers for a batch, with its bits, as far as the brick in focus serves.
//
// A particle stays in a cell for many steps. So each lane keeps the corners of its layer and of the ground's,
// and a height is a few vector passes over those. Only a lane that has changed cell reads the brick.
#pragma once

#include "field/air_column.hpp"

namespace tidewright::field {

// The lanes whose values are larger in size than this, or NaN.
LaneMask beyond(InstructionSet set, const Lanes<double>& values, double most);

// For one thread. A lane left undone is not finite, and the results of those not asked for mean nothing.
// `values` is none of the arguments.
class AirLanes {
 public:
  static std::unique_ptr<AirLanes> of(const Description& field, Sampler& sampler);
  virtual ~AirLanes() = default;

  virtual void temperatures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                            Lanes<double>& values) = 0;
  virtual void densities(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                         Lanes<double>& values) = 0;
  // These two are for a field that has Pressures.
  virtual void pressures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                         Lanes<double>& values) = 0;
  virtual void ground_pressures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                Lanes<double>& values) = 0;
  virtual void grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) = 0;
  // As Sampler::walls().
  virtual void walls(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& lows,
                     Lanes<double>& highs) = 0;
  // The lanes that are between the walls which were last found, and at the same place and time. It reads
  // nothing.
  virtual LaneMask known_to_be_inside(const Vecs& at, const Lanes<double>& times) = 0;
  virtual void heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) = 0;
  virtual void z_at_heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                            const Lanes<double>& heights, Lanes<double>& values) = 0;
  // Some of the lanes that are over a metre above these heights, with no fill value below them. It is far
  // quicker than either of those two. Which lanes it finds depends on the brick, so no result may.
  virtual LaneMask surely_above(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                const Lanes<double>& heights) = 0;
};

}  // namespace tidewright::field

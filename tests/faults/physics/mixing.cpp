// The built-in atmosphere, at a pace. Follows pace.hpp.
#include <tidewright/atmosphere.hpp>

struct Mixing : tw::Atmosphere {
  Pace pace;

  explicit Mixing(const tw::Parameters& p) : tw::Atmosphere(p), pace(p) {}

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::Atmosphere::step(batch, field, dt);
    pace.pay(batch.size, batch.time[0]);
  }
};
TIDEWRIGHT_PHYSICS(Mixing)

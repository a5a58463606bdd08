#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Single {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
};
TIDEWRIGHT_PHYSICS(Single)

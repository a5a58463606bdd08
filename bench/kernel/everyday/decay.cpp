// A tracer that fades.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Decay {
  struct State {
    double mass = 1;
  };
  double half_life = 40;

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    p.state.mass *= tw::exp2(-dt / half_life);
    if (p.state.mass < 1e-3) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Decay)

// It reads a scalar at every step.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Dose {
  struct State {
    double dose;
  };

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    p.state.dose += dt * field.scalar("u", p.position, p.time + dt);
  }
};
TIDEWRIGHT_PHYSICS(Dose)

// A State of 392 bytes.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct History {
  struct State {
    double heights[48];
    int steps;
  };

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    p.state.heights[p.state.steps++ % 48] = p.position[2];
  }
};
TIDEWRIGHT_PHYSICS(History)

// The step of ../fleet/co2.cpp, written for one particle.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Co2 {
  struct State {
    double mass = 1;
  };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    const double width = tw::sqrt(24 * 5e4 * dt);
    p.position =
        field.moved(p.position, {width * (random.uniform() - 0.5), width * (random.uniform() - 0.5), 0});
    p.state.mass *= tw::exp(-dt / 4e6);
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position<float>(p);
    out("mass", float(p.state.mass));
  }
};
TIDEWRIGHT_PHYSICS(Co2)

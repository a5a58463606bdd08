// Pollen of three kinds, which is scattered, falls by Stokes' law, and is caught near the ground.
#include <tidewright/physics.hpp>

namespace tw = tidewright;

struct Pollen {
  struct State {
    double mass, diameter;
    int size;
  };

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    const int size = static_cast<int>(p.id % 3);
    p.state = {1, 1e-5 * (1 + size) * tw::exp(0.2 * random.normal()), size};
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    const double metres = tw::sqrt(2 * 100 * dt);
    const double east = metres * random.normal(), north = metres * random.normal();
    p.position = field.moved(p.position, {east, north, 0});
    tw::rk4(p, field, dt);

    const double time = p.time + dt, kelvins = field.air_temperature(p.position, time);
    const double viscosity = 1.458e-6 * tw::pow(kelvins, 1.5) / (kelvins + 110.4);
    const double falling = 800 * 9.81 * p.state.diameter * p.state.diameter / (18 * viscosity);
    p.position[2] += falling * dt * 9.81 * field.air_density(p.position, time) / 100;
    if (field.height(p.position, time) < 30) p.state.mass *= tw::exp(-(falling + 0.005) * dt / 30);
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("height", field.height(p.position, p.time), "m");
    out("mass", p.state.mass, "kg");
    out("size", p.state.size);
  }
};
TIDEWRIGHT_PHYSICS(Pollen)

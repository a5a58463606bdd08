// Volcanic ash of three sizes, written as a scientist would: it settles, is stirred, and is lost near the
// ground.
#include <tidewright/physics.hpp>

namespace tw = tidewright;

struct Ash {
  struct State {
    double mass;
    int size;
  };

  void seed(tw::Particle<State>& p, tw::Random&) const { p.state = {1, static_cast<int>(p.id % 3)}; }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    const double time = p.time + dt, metres = tw::sqrt(2 * 50 * dt);
    const double east = metres * random.normal(), north = metres * random.normal();
    p.position = field.moved(p.position, {east, north, 0});

    const double layer = field.scalar("blh", p.position, time);
    const double falling =
        0.002 * (1 + 4 * p.state.size) * tw::pow(1.2 / field.air_density(p.position, time), 0.4);
    double height = field.height(p.position, time);
    for (int substep = 0; substep < 3; ++substep) {
      const double diffusivity = height < layer ? 30 : 0.1;
      height = tw::abs(height - falling * dt / 3 + tw::sqrt(2 * diffusivity * dt / 3) * random.normal());
      if (height < 50) p.state.mass *= tw::exp(-falling * dt / 3 / 50);
    }
    p.position[2] = field.z_at_height(p.position, time, height);
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("height", field.height(p.position, p.time), "m");
    out("temperature", field.air_temperature(p.position, p.time), "K");
    out("mass", p.state.mass, "kg");
    out("size", p.state.size);
  }
};
TIDEWRIGHT_PHYSICS(Ash)

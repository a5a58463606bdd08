// Smoke in a turbulent boundary layer: a Langevin velocity in substeps, and ageing at a rate that the
// temperature sets. It reads the air anew after each substep.
#include <tidewright/physics.hpp>

namespace tw = tidewright;

struct Smoke {
  struct State {
    double mass = 1, w = 0, age = 0;
  };

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    const double time = p.time + dt, layer = field.scalar("blh", p.position, time);
    for (int substep = 0; substep < 2; ++substep) {
      const double height = field.height(p.position, time);
      const double sigma = height < layer ? 0.1 + 0.8 * tw::pow(1 - height / layer, 0.75) : 0.05;
      const double memory = tw::exp(-dt / 2 / (height < layer ? 200 : 600));
      p.state.w = memory * p.state.w + sigma * tw::sqrt(1 - memory * memory) * random.normal();
      p.position[2] = field.z_at_height(p.position, time, tw::abs(height + p.state.w * dt / 2));
      p.state.mass *= tw::exp(-3e-3 * tw::exp(-1500 / field.air_temperature(p.position, time)) * dt / 2);
    }
    p.state.age += dt;
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass, "kg");
    out("size", p.state.age < 3600 ? 0 : p.state.age < 10800 ? 1 : 2);
  }
};
TIDEWRIGHT_PHYSICS(Smoke)

#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Kicked {
  struct State { double mass = 1; };

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    const double kick = tw::sqrt(2 * 1e-6 * dt);
    for (int i = 0; i < batch.size; ++i) {
      tw::Random& random = batch.random(i);
      batch.set_position(i, field.moved(batch.position_of(i), {kick * random.normal(), kick * random.normal(), 0}));
    }
    tw::rk4(batch, field, dt);
    alignas(64) tw::Lanes<double> u;
    field.scalar(~tw::LaneMask{0} >> (tw::batch_size_max - batch.size), "u", batch.position, batch.time, u);
    for (int i = 0; i < batch.size; ++i) {
      if ((batch.state[i].mass *= tw::exp(-tw::fabs(u[i]) * dt)) < 0.05) batch.stop(i);
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass);
  }
};
TIDEWRIGHT_PHYSICS(Kicked)

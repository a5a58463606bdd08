#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Argo {
  struct State { double phase, drift_age, age, seen; };
  static constexpr double drift = 0.5, deep = 0.3, top = 0.7, speed = 4, drift_time = 0.3, cycle = 0.6;

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::LaneMask rising = 0;
    for (int i = 0; i < batch.size; ++i) {
      State& s = batch.state[i];
      double& z = batch.position[2][i];
      if (s.phase == 0) {
        if ((z -= speed * dt) <= drift) z = drift, s.phase = 1;
      } else if (s.phase == 1) {
        if ((s.drift_age += dt) >= drift_time) s.drift_age = 0, s.phase = 2;
      } else if (s.phase == 2) {
        if ((z -= speed * dt) <= deep) z = deep, s.phase = 3;
      } else if (s.phase == 3) {
        z += speed * dt;
        rising |= tw::LaneMask{1} << i;
      } else if (s.age > cycle && batch.random(i).uniform() < 0.01) {
        s.age = 0, s.phase = 0;
      }
      s.age += dt;
    }
    alignas(64) tw::Lanes<double> u;
    if (rising != 0) field.scalar(rising, "u", batch.position, batch.time, u);
    for (; rising != 0; rising &= rising - 1) {
      const int i = __builtin_ctzll(rising);
      batch.state[i].seen = u[i];
      if (batch.position[2][i] >= top) batch.position[2][i] = top, batch.state[i].phase = 4;
    }
    tw::rk4(batch, field, dt);
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("phase", p.state.phase);
    out("drift_age", p.state.drift_age);
    out("age", p.state.age);
    out("seen", p.state.seen);
  }
};
TIDEWRIGHT_PHYSICS(Argo)

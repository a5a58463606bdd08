#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Chemistry {
  struct State { double a = 1, b = 0.5, c = 0.25; };

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    alignas(64) tw::Lanes<double> rate{}, a{}, b{}, c{};
    for (int i = 0; i < batch.size; ++i) {
      const double z = batch.position[2][i];
      rate[i] = 1 + z * (0.5 + z * (0.25 + 0.125 * z));
      a[i] = batch.state[i].a, b[i] = batch.state[i].b, c[i] = batch.state[i].c;
    }
    const double h = dt / 40;
    for (int substep = 0; substep < 40; ++substep) {
      for (int i = 0; i < tw::batch_size_max; ++i) {
        const double first = rate[i] * a[i] * b[i], second = 2 * b[i] * c[i], third = 0.5 * c[i];
        a[i] += h * (third - first);
        b[i] += h * (first - second);
        c[i] += h * (second - third);
      }
    }
    for (int i = 0; i < batch.size; ++i) batch.state[i] = {a[i], b[i], c[i]};
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("a", p.state.a);
    out("b", p.state.b);
    out("c", p.state.c);
  }
};
TIDEWRIGHT_PHYSICS(Chemistry)

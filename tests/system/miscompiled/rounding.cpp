#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Single {  // keeps two sums as a model in single precision would
  struct State {
    double x, y, kept_x, kept_y;
  };
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      State& s = batch.state[i];
      s.x += batch.time[i], s.y += 3 * batch.time[i];
      const float x = s.x, y = s.y;
      s.kept_x = x, s.kept_y = y;
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("a", p.state.x), out("b", p.state.y), out("kept_a", p.state.kept_x), out("kept_b", p.state.kept_y);
  }
};
TIDEWRIGHT_PHYSICS(Single)

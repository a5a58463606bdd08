#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Layers {
  struct State {
    double empty, wet[8], dry[8], factor;
  };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    for (int j = 0; j < 8; ++j)
      p.state.wet[j] = p.id * random.uniform(), p.state.dry[j] = p.id * random.uniform();
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      State& s = batch.state[i];
      double factor = 1;  // that of the last layer that is not empty
      for (int j = 0; j < 8; ++j)
        if (s.empty != s.wet[j]) factor = s.wet[j] >= s.dry[j] ? 0.5 : 0.25;
      s.factor = factor;
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("wet", p.state.wet[7]), out("dry", p.state.dry[7]), out("factor", p.state.factor);
  }
};
TIDEWRIGHT_PHYSICS(Layers)

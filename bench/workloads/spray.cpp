// Spray. Most drops fall out within a few steps, and one in 500 is fine enough to stay aloft.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Spray {
  struct State {
    float steps_left;
  };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    const double size = random.uniform();
    p.state.steps_left = size < 0.002 ? 1e9 : 8 * size * size;
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i)
      if (--batch.state[i].steps_left < 0) batch.stop(i);
  }
};
TIDEWRIGHT_PHYSICS(Spray)

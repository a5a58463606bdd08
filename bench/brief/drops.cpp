// Drops that evaporate after `mean_steps` on average. A share of them lasts to the end of the run.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Drops {
  struct State {
    float steps_left;
  };
  double mean_steps, lasting_share;

  explicit Drops(const tw::Parameters& p)
      : mean_steps(p.number("mean_steps")), lasting_share(p.number("lasting_share")) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    const bool lasts = random.uniform() < lasting_share;
    p.state.steps_left = lasts ? 1e9 : -mean_steps * tw::log(1 - random.uniform());
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i)
      if (--batch.state[i].steps_left < 0) batch.stop(i);
  }
};
TIDEWRIGHT_PHYSICS(Drops)

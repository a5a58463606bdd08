// Smoke from four stacks, with a random walk. It has decayed after 600 to 1,200 steps.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Smoke {
  struct State {
    double life;
  };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    constexpr double stacks[4][3] = {{0.3, 0.3, 0.3}, {0.7, 0.2, 0.5}, {0.2, 0.8, 0.6}, {0.6, 0.6, 0.1}};
    const auto& stack = stacks[p.id % 4];
    p.position = {stack[0], stack[1], stack[2]};
    p.state.life = 0.6 + 0.6 * random.uniform();
  }
  void step(tw::Batch<State>& b, const tw::Field& field, double dt) const {
    tw::rk4(b, field, dt);
    for (int i = 0; i < b.size; ++i) {
      tw::Random& random = b.random(i);
      b.set_position(i, field.moved(b.position_of(i),
                                    {2e-3 * (random.uniform() - 0.5), 2e-3 * (random.uniform() - 0.5), 0}));
      if ((b.state[i].life -= dt) < 0) b.stop(i);
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out.position(p); }
};
TIDEWRIGHT_PHYSICS(Smoke)

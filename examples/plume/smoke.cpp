// Smoke that leaves a chimney bit by bit, spreads by a random walk, and decays.
#include <cmath>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Smoke {
  struct State {
    double mass;
  };
  double diffusivity, smoking_time, half_life;

  explicit Smoke(const tw::Parameters& p)
      : diffusivity(p.number("diffusivity")),
        smoking_time(p.number("smoking_time")),
        half_life(p.number("half_life")) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.time += smoking_time * random.uniform();
    p.state.mass = 1;
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    const double spread = std::sqrt(2 * diffusivity * std::abs(dt));
    p.position[0] += spread * random.normal();
    p.position[1] += spread * random.normal();
    p.state.mass *= tw::exp2(-tw::abs(dt) / half_life);
    if (p.state.mass < 0.1) p.stop();
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", static_cast<float>(p.state.mass));
  }
};
TIDEWRIGHT_PHYSICS(Smoke)

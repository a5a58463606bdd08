// All that a user's physics can do, at once: a random walk, state, late release, early stops, and
// reads and jumps far from the particle.
#include <cmath>
#include <cstdint>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Drifters {
  struct State {
    char kind;  // padding follows
    double mass;
    std::int32_t jumps;
    float history[40];
  };
  double spread, far_share;

  explicit Drifters(const tw::Parameters& p) : spread(p.number("spread")), far_share(p.number("far_share")) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.state.kind = static_cast<char>(p.id % 3);
    p.state.mass = 0.5 + random.uniform();
    if (p.state.kind == 1) p.time += 1.5 * random.uniform();
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    for (int axis = 0; axis < 2; ++axis) p.position[axis] += spread * std::sqrt(dt) * random.normal();
    p.state.mass *= std::exp(-dt * (1 + std::sin(7 * p.position[0])) * 0.4);
    p.state.history[p.state.jumps % 40] += static_cast<float>(p.position[1]);

    if (random.uniform() < far_share) {
      auto elsewhere = p.position;
      elsewhere[0] = random.uniform();
      elsewhere[1] = random.uniform();
      p.state.mass += 0.01 * field.wind(elsewhere, 2 * random.uniform())[0];
      if (p.state.kind == 2) {
        p.position = elsewhere;
        ++p.state.jumps;
      }
    }
    if (p.state.mass < 0.4) p.stop();
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass);
    out("u", static_cast<float>(field.wind(p.position, p.time)[0]));
    out("history", p.state.history[0]);
    out("jumps", p.state.jumps);
  }
};
TIDEWRIGHT_PHYSICS(Drifters)

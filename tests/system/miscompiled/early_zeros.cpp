#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Channel {  // puts each particle back on a line, and sums how far from it it was
  struct State {
    double sum;
  };
  static constexpr double zero = 0;
  void seed(tw::Particle<State>& p, tw::Random&) const {
    p.position = p.id % 200 == 199 ? tw::Vec{0.125, 0.5, 0.5} : tw::Vec{0, 0.5, 0};
    p.time = 0.01 * (p.id % 5);
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.state.sum += p.position[2] * 0.25 + (p.position[2] - p.position[0]);
    tw::rk4(p, field, dt);
    p.position[2] = zero, p.position[0] = zero;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("sum", p.state.sum);
  }
};
TIDEWRIGHT_PHYSICS(Channel)

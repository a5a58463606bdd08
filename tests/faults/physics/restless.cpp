// A one-particle step whose questions cannot be guessed. Across each question
// it keeps allocations, frames and copies of its Random. Late in the job a few steps write to a member.
// Steps are dear, so nodes whose blocks hold more particles stay busier than the rest.
#include <map>
#include <tidewright/physics.hpp>
#include <vector>
namespace tw = tidewright;

struct Restless {
  struct State {
    double sum;
    std::int32_t steps;
  };
  std::map<std::uint64_t, double> weights = {{0, 0.5}, {1, 0.25}, {2, 0.125}};
  mutable volatile double scratch = 0;

  [[gnu::noinline]] static double wind_from_deep(int depth, const tw::Field& field, tw::Vec at, double time) {
    const volatile double kept = depth;
    return (depth == 0 ? field.wind(at, time)[1] : wind_from_deep(depth - 1, field, at, time)) + kept;
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::Random again = random;
    const std::vector<double> held(1 + p.id % 40, p.position[0]);
    const bool writes = ++p.state.steps > 900 && p.id % 500 == 7;
    if (writes) scratch = p.position[1];
    p.position = field.moved(p.position, {2e-4 * random.normal(), 2e-4 * random.normal(), 0});
    tw::rk4(p, field, dt);
    double yield = wind_from_deep(p.id % 5, field, p.position, p.time + dt * random.uniform());
    for (int turn = 0; turn < 100; ++turn) yield = tw::sqrt(yield * yield + 1e-3);
    p.state.sum = p.state.sum * weights.at(p.id % 3) + yield + held.back() + again.normal();
    if (writes) p.state.sum += scratch;
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("sum", p.state.sum);
  }
};
TIDEWRIGHT_PHYSICS(Restless)

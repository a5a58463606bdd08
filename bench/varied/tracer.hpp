// RK4 and a random walk. Each parameter adds one habit that is hard on a cluster.
#pragma once
#include <tidewright/physics.hpp>
namespace tw = tidewright;

template <int species>
struct Tracer {
  struct State {
    double age, mass[species];
  };
  double lifetime, member_delay, jump_chance, reads_back;
  int turns_in_zone, turns_of_first, turns_by_member;
  bool reads_far;

  explicit Tracer(const tw::Parameters& p)
      : lifetime(p.number("lifetime", 1e30)),
        member_delay(p.number("member_delay", 0)),
        jump_chance(p.number("jump_chance", 0)),
        reads_back(p.number("reads_back", 0)),
        turns_in_zone(p.number("turns_in_zone", 0)),
        turns_of_first(p.number("turns_of_first", 0)),
        turns_by_member(p.number("turns_by_member", 0)),
        reads_far(p.number("reads_far", 0) != 0) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    for (double& mass : p.state.mass) mass = 1 + random.uniform();
    p.time += member_delay * p.member;
  }

  // A turn costs about an eighth of a plain step.
  int turns(const tw::Batch<State>& b, int i) const {
    const bool in_zone = tw::abs(b.position[0][i] - 20) < 12 && tw::abs(b.position[1][i] - 40) < 10;
    return (in_zone ? turns_in_zone : 0) + (b.id[i] < 500 ? turns_of_first : 0) +
           turns_by_member * (b.member % 4 == 1 ? 10 : b.member % 4 == 2);
  }

  void step(tw::Batch<State>& b, const tw::Field& field, double dt) const {
    tw::rk4(b, field, dt);
    const double width = tw::sqrt(24 * 5e4 * tw::abs(dt));
    for (int i = 0; i < b.size; ++i) {
      tw::Random& random = b.random(i);
      State& state = b.state[i];
      double& mass = state.mass[int(state.age) % species];
      auto at = field.moved(b.position_of(i),
                            {width * (random.uniform() - 0.5), width * (random.uniform() - 0.5), 0});
      if (jump_chance > 0 && random.uniform() < jump_chance)
        at = {360 * random.uniform() - 180, 130 * random.uniform() - 65, 150 + 800 * random.uniform()};
      b.set_position(i, at);
      if (reads_far) mass += 1e-3 * field.scalar("u", {at[0] + 90, -at[1], 1100 - at[2]}, b.time[i]);
      if (reads_back > 0) mass += 1e-3 * field.scalar("u", at, b.time[i] - reads_back);
      for (int turn = turns(b, i); turn > 0; --turn) mass = tw::sqrt(mass + 1);
      if (++state.age * tw::abs(dt) >= lifetime) b.stop(i);
    }
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position<float>(p);
    out("mass", float(p.state.mass[0]));
  }
};

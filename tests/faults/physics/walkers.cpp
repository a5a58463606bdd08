// State, a random walk, late releases and early stops. A step that is lost or taken twice shows in
// every later record. Follows pace.hpp.
struct Walkers {
  struct State {
    char kind;  // padding follows
    std::int64_t steps;
    double luck;
    float trail[48];
  };
  Pace pace;

  explicit Walkers(const tw::Parameters& p) : pace(p) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.state.kind = static_cast<char>(p.id % 4);
    p.state.luck = random.uniform();
    if (p.state.kind == 1) p.time += 2 * random.uniform();
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    for (int axis = 0; axis < 2; ++axis) p.position[axis] += 0.005 * tw::sqrt(dt) * random.normal();
    p.state.luck += tw::sin(p.position[0]) * random.uniform();
    p.state.trail[++p.state.steps % 48] += static_cast<float>(p.position[1]);
    if (p.state.kind == 2 && random.uniform() < 0.003) p.stop();
    pace.pay(1, p.time);
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("steps", p.state.steps);
    out("luck", p.state.luck);
    out("trail", p.state.trail[p.id % 48]);
  }
};
TIDEWRIGHT_PHYSICS(Walkers)

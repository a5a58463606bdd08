// Members differ in when they are released, how long they live and what a step costs. A heavy State makes
// each cut take a while to move. A step that is lost or taken twice shows in every later record.
// Follows pace.hpp.
struct Unequal {
  struct State {
    double dies_at, luck;
    float load[512];
  };
  struct Life {
    double first_release, releases_last, lasts;  // the run takes 6
    int cost;
  };
  static constexpr Life lives[] = {{0, 0, 9, 2},   {0, 0, 0.8, 6}, {1.2, 0, 9, 1},
                                   {0, 5.5, 1, 4}, {2.4, 0, 1, 8}, {0.4, 3, 9, 1}};
  Pace pace;
  double brief_member;  // one more, whose particles stop after a step

  explicit Unequal(const tw::Parameters& p) : pace(p), brief_member(p.number("brief_member", 1e9)) {}

  Life life_of(std::uint32_t member) const {
    return member == brief_member ? Life{0, 0, 0, 0} : lives[(member - (member > brief_member)) % 6];
  }

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    const Life life = life_of(p.member);
    p.time += life.first_release + life.releases_last * random.uniform();
    p.state.dies_at = p.time + life.lasts * (0.8 + 0.4 * random.uniform());
  }

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    p.state.luck += p.state.load[random.bits() % 512] += static_cast<float>(p.position[1]);
    if (p.time > p.state.dies_at) p.stop();
    pace.pay(life_of(p.member).cost, p.time);
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("luck", p.state.luck);
  }
};
TIDEWRIGHT_PHYSICS(Unequal)

// Most particles stop after one step. Homes must allow for every record that each might have made, so they
// count as large, though little is stored. Follows pace.hpp.
struct Thinned {
  Pace pace;

  explicit Thinned(const tw::Parameters& p) : pace(p) {}

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.id % 400 != 0) return p.stop();
    pace.pay(1, p.time);
  }

  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    for (const char* name : {"a", "b", "c", "d", "e", "f", "g", "h"}) out(name, 1.0 * name[0]);
  }
};
TIDEWRIGHT_PHYSICS(Thinned)

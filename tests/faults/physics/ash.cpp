// Turbulence, settling and deposition, at a pace. Follows pace.hpp.
#include <tidewright/dispersion.hpp>

struct Ash {
  struct State {
    tw::Parcel parcel;
  };
  tw::Dispersion dispersion;
  Pace pace;

  explicit Ash(const tw::Parameters& p) : dispersion(p), pace(p) {}

  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
    p.state.parcel = dispersion.parcel(start);
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    dispersion.apply(batch, field, dt);
    pace.pay(batch.size, batch.time[0]);
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    dispersion.record(p.state.parcel, out);
  }
};
TIDEWRIGHT_PHYSICS(Ash)

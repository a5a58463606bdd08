// Parcels that record the temperature and humidity along their way, as in a study of where rain comes from.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Moisture {
  struct State {};
  void step(tw::Batch<State>& b, const tw::Field& field, double dt) const { tw::rk4(b, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position<float>(p);
    out("t", float(field.scalar("t", p.position, p.time)));
    out("q", float(field.scalar("q", p.position, p.time)));
  }
};
TIDEWRIGHT_PHYSICS(Moisture)

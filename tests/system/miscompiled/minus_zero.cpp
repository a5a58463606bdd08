#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Bearing {  // of the particle's cell, from the middle of the gyre
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
  }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    const int column = 10 * (p.position[0] - 1), row = 10 * (p.position[1] - 0.5);
    out.position(p);
    out("bearing", std::atan2(double(row), double(column)));
  }
};
TIDEWRIGHT_PHYSICS(Bearing)

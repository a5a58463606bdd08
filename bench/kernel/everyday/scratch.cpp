// It settles before it samples, and keeps scratch in a mutable member.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Scratch {
  mutable tw::Vec from;

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.position[2] -= 1e-7 * dt;
    from = p.position;
    tw::rk4(p, field, dt);
    if (p.position == from) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Scratch)

// It settles before it samples, and keeps scratch in a thread-local vector.
#include <tidewright/physics.hpp>
#include <vector>
namespace tw = tidewright;

struct ThreadLocal {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    thread_local std::vector<tw::Vec> path(1);
    p.position[2] -= 1e-7 * dt;
    path[0] = p.position;
    tw::rk4(p, field, dt);
    if (p.position == path[0]) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(ThreadLocal)

// A step for one particle that moves before it samples, in a file that allocates.
#include <tidewright/physics.hpp>
#include <vector>
namespace tw = tidewright;

struct Settling {
  std::vector<double> speeds = std::vector<double>(100'000, 1e-7);

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.position[2] -= speeds[p.id % 64] * dt;
    tw::rk4(p, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Settling)

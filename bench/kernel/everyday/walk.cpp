// A random walk along all three axes.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Walk {
  double diffusivity = 1e-6;

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    const double spread = std::sqrt(2 * diffusivity * std::abs(dt));
    for (double& x : p.position) x += spread * random.normal();
  }
};
TIDEWRIGHT_PHYSICS(Walk)

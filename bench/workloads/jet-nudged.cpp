#include <tidewright/physics.hpp>
namespace tw = tidewright;

// It settles a little before it samples, and writes out its own RK4.
struct Nudged {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.position[2] -= 1e-4 * dt;
    const auto ahead = [&](const tw::Vec& slope, double by) {
      const tw::Vec& from = p.position;
      return field.wind({from[0] + by * slope[0], from[1] + by * slope[1], from[2] + by * slope[2]},
                        p.time + by);
    };
    const tw::Vec k1 = field.wind(p.position, p.time), k2 = ahead(k1, dt / 2), k3 = ahead(k2, dt / 2),
                  k4 = ahead(k3, dt);
    for (int a = 0; a < 3; ++a) p.position[a] += dt / 6 * (k1[a] + 2 * k2[a] + 2 * k3[a] + k4[a]);
  }
};
TIDEWRIGHT_PHYSICS(Nudged)

// A step for one particle at a time, in several ways that cost very differently.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct OneParticle {
  bool by_hand;  // from field.wind(), and not by tw::rk4
  double nudge;  // moves the particle first

  explicit OneParticle(const tw::Parameters& p) : by_hand(p.has("by_hand")), nudge(p.number("nudge", 0)) {}

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.position[0] += nudge;
    if (!by_hand) return tw::rk4(p, field, dt);
    const auto ahead = [&](const tw::Vec& slope, double by) {
      const tw::Vec& from = p.position;
      return field.wind({from[0] + by * slope[0], from[1] + by * slope[1], from[2] + by * slope[2]},
                        p.time + by);
    };
    const tw::Vec k1 = field.wind(p.position, p.time);
    const tw::Vec k2 = ahead(k1, dt / 2), k3 = ahead(k2, dt / 2), k4 = ahead(k3, dt);
    for (int a = 0; a < 3; ++a) p.position[a] += dt / 6 * (k1[a] + 2 * k2[a] + 2 * k3[a] + k4[a]);
  }
};
TIDEWRIGHT_PHYSICS(OneParticle)

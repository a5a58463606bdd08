// A step for one particle at a time, in several ways that cost very differently.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct OneParticle {
  bool by_hand;        // from field.wind(), and not by tw::rk4
  bool three_eighths;  // by hand, with stages that are not the textbook's
  double nudge, kick;  // move the particle first, by a fixed or a random distance

  explicit OneParticle(const tw::Parameters& p)
      : by_hand(p.has("by_hand")),
        three_eighths(p.has("three_eighths")),
        nudge(p.number("nudge", 0)),
        kick(p.number("kick", 0)) {}

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {
    p.position[0] += nudge;
    if (kick > 0) p.position = field.moved(p.position, {kick * random.normal(), kick * random.normal(), 0});
    if (!by_hand && !three_eighths) return tw::rk4(p, field, dt);
    const auto ahead = [&](const tw::Vec& slope, double by) {
      const tw::Vec& from = p.position;
      return field.wind({from[0] + by * slope[0], from[1] + by * slope[1], from[2] + by * slope[2]},
                        p.time + by);
    };
    const tw::Vec k1 = field.wind(p.position, p.time);
    if (three_eighths) {
      const tw::Vec k2 = ahead(k1, dt / 3);
      const tw::Vec k3 =
          ahead({1.5 * k2[0] - k1[0] / 2, 1.5 * k2[1] - k1[1] / 2, 1.5 * k2[2] - k1[2] / 2}, 2 * dt / 3);
      const tw::Vec k4 = ahead({k1[0] - k2[0] + k3[0], k1[1] - k2[1] + k3[1], k1[2] - k2[2] + k3[2]}, dt);
      for (int a = 0; a < 3; ++a) p.position[a] += dt / 8 * (k1[a] + 3 * k2[a] + 3 * k3[a] + k4[a]);
    } else {
      const tw::Vec k2 = ahead(k1, dt / 2), k3 = ahead(k2, dt / 2), k4 = ahead(k3, dt);
      for (int a = 0; a < 3; ++a) p.position[a] += dt / 6 * (k1[a] + 2 * k2[a] + 2 * k3[a] + k4[a]);
    }
  }
};
TIDEWRIGHT_PHYSICS(OneParticle)

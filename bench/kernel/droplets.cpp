// Droplets that evaporate, settle and are washed out: one particle at a time, with branches, exp and pow.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

#ifndef READS_UPDRAUGHT
#define READS_UPDRAUGHT false
#endif

struct Droplets {
  struct State {
    double radius = 20e-6, mass = 1;
    int phase = 0;  // 0 while it is liquid, and then 1
  };

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    State& s = p.state;
    const double kelvins = 288.15 * std::pow(p.position[2] / 1013.25, 0.190263);
    if (s.phase == 0) {
      const double saturation = 611.2 * std::exp(17.67 * (kelvins - 273.15) / (kelvins - 29.65));
      s.radius = std::fmax(s.radius * (1 - 1e-8 * saturation * dt), 1e-6);
      if (kelvins < 258 && random.uniform() < 0.02) s.phase = 1;
    } else if (kelvins > 273.15) {
      s.phase = 0;
    }
    const double speed = s.phase == 0 ? 1.2e8 * s.radius * s.radius : 11.7 * std::pow(2 * s.radius, 0.41);
    p.position = field.moved(p.position, {130 * random.normal(), 130 * random.normal(), 0.1 * speed * dt / 60});
    const double rain = READS_UPDRAUGHT ? -field.scalar("w", p.position, p.time) : p.position[2] * 1e-4 - 0.05;
    if (rain > 0) s.mass *= std::exp(-1e-4 * std::pow(rain, 0.8) * dt);
    if (s.mass < 1e-3) p.stop();
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position<float>(p);
    out("mass", float(p.state.mass)), out("radius", float(p.state.radius)), out("phase", p.state.phase);
  }
};
TIDEWRIGHT_PHYSICS(Droplets)

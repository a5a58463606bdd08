// For a sphere, one particle at a time. Which scheme a step takes depends on the particle, so whatever the
// engine works out ahead for a batch is often not what is asked for. It also reads scalars and raw values.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Sonde {
  struct State {
    double warmth, raw;
    std::int32_t steps;
  };

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    const std::uint64_t way = (p.id + p.member + ++p.state.steps / 7) % 5;
    if (way == 0) p.position = field.moved(p.position, {3e3 * random.normal(), 3e3 * random.normal(), 0});
    if (way <= 1) tw::rk4(p, field, dt);
    if (way == 2) tw::midpoint(p, field, dt);
    if (way == 3) tw::euler(p, field, dt / 2), tw::rk4(p, field, dt / 2);
    if (way == 4) {
      const tw::Vec wind = field.wind(p.position, p.time);
      p.position = field.moved(p.position, {wind[0] * dt, wind[1] * dt, wind[2] * dt});
    }
    p.state.warmth += field.scalar("heat", p.position, p.time + dt);
    if (random.uniform() < 0.001) {
      const auto shape = field.shape();
      const double raw = field.at("u", random.bits() % shape[0], random.bits() % shape[1],
                                  random.bits() % shape[2], random.bits() % field.snapshots());
      if (!std::isnan(raw)) p.state.raw += raw;
    }
    if (p.id % 4 == 3 && random.uniform() < 0.002) p.stop();
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("warmth", p.state.warmth);
    out("raw", p.state.raw);
    out("heat", static_cast<float>(field.scalar("heat", p.position, p.time)));
  }
};
TIDEWRIGHT_PHYSICS(Sonde)

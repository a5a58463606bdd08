// A one-particle step that follows the digits of `script`, so that one file tries many orders of moving,
// drawing and sampling.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Scripted {
  struct State {
    double sum;
  };
  std::uint64_t script;

  explicit Scripted(const tw::Parameters& p) : script(static_cast<std::uint64_t>(p.number("script"))) {}

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    const double kick = field.radius() > 0 ? 2e3 : 1e-3;
    tw::Vec wind{};
    for (std::uint64_t rest = script; rest > 0; rest /= 10) {
      const auto ahead = [&](double by) {
        return field.moved(p.position, {by * wind[0], by * wind[1], by * wind[2]});
      };
      switch (rest % 10) {
        case 0:
          p.position = field.moved(p.position, {kick * random.normal(), kick * random.normal(), 0});
          break;
        case 1: tw::rk4(p, field, dt); break;
        case 2: tw::midpoint(p, field, dt / 2); break;
        case 3: tw::euler(p, field, dt / static_cast<double>(1 + p.id % 2)); break;
        case 4: wind = field.wind(p.position, p.time); break;
        case 5: wind = field.wind(ahead(dt / 2), p.time + dt / 2); break;
        case 6: wind = field.wind(ahead(dt), p.time + dt * random.uniform()); break;
        case 7: p.position = ahead(dt); break;
        case 8: rest /= random.uniform() < 0.3 ? 10 : 1; break;  // some skip the next digit
        default: p.stopped |= random.uniform() < 0.002;
      }
      p.state.sum = p.state.sum / 2 + wind[0] + p.position[1];
    }
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("sum", p.state.sum);
    out("v", field.wind(p.position, p.time)[1]);
  }
};
TIDEWRIGHT_PHYSICS(Scripted)

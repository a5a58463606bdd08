// A one-particle step that reads scalars where the engine may have guessed, and just beside, in the order of
// the digits of `script`. Across each question it keeps values in a member and in a thread-local variable.
#include <tidewright/physics.hpp>
#include <vector>
namespace tw = tidewright;

struct Probes {
  struct State {
    double sum;
  };
  std::uint64_t script;
  mutable std::vector<double> kept = std::vector<double>(3);

  explicit Probes(const tw::Parameters& p) : script(static_cast<std::uint64_t>(p.number("script"))) {}

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    thread_local tw::Vec began;
    const double kick = field.radius() > 0 ? 2e4 : 1e-3;
    const auto kicked = [&] {
      return field.moved(p.position, {kick * random.normal(), kick * random.normal(), 0});
    };
    began = p.position;
    for (std::uint64_t rest = script; rest > 0; rest /= 10) {
      double read = 0;
      if (script % 2 == 1) kept[rest % 3] = p.position[0];
      switch (rest % 10) {
        case 0: p.position = kicked(); break;
        case 1: tw::rk4(p, field, dt); break;
        case 2: tw::midpoint(p, field, dt); break;
        case 3: read = field.scalar("heat", p.position, p.time); break;
        case 4: read = field.scalar("heat", p.position, p.time + dt); break;
        case 5: read = field.scalar(p.id % 3 == 0 ? "w" : "v", p.position, p.time + dt); break;
        case 6: read = field.scalar("heat", began, p.time); break;
        case 7: read = field.scalar("u", kicked(), p.time + dt * random.uniform()); break;
        case 8: rest /= random.uniform() < 0.3 ? 10 : 1; continue;  // some skip the next digit
        default: p.stopped |= random.uniform() < 0.002;
      }
      p.state.sum = p.state.sum / 2 + read + began[1] + (script % 2 == 1 ? kept[rest % 3] : 0);
    }
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("sum", p.state.sum);
    for (const char* name : {"heat", "u", "w"}) out(name, field.scalar(name, p.position, p.time));
  }
};
TIDEWRIGHT_PHYSICS(Probes)

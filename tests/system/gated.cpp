// Plain rk4 that crawls after time 0.25, until the file `gate` exists. The records do not depend on it.
#include <unistd.h>

#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Gated {
  std::string gate;
  double last_leg_us;  // for each step
  mutable bool open = false;

  explicit Gated(const tw::Parameters& p) : gate(p.text("gate")), last_leg_us(p.number("last_leg_us", 100)) {}

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.time < 0.25 || open) return;
    open = access(gate.c_str(), F_OK) == 0;
    usleep(p.time < 1.75 ? 100 : static_cast<useconds_t>(last_leg_us));
  }
};
TIDEWRIGHT_PHYSICS(Gated)

// Plain rk4 that crawls after time 0.25, until the file `gate` exists. The records do not depend on it.
#include <unistd.h>

#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Gated {
  std::string gate;
  mutable bool open = false;

  explicit Gated(const tw::Parameters& p) : gate(p.text("gate")) {}

  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.time < 0.25 || open) return;
    open = access(gate.c_str(), F_OK) == 0;
    usleep(100);
  }
};
TIDEWRIGHT_PHYSICS(Gated)

// Plain rk4 that crawls after time 0.2, until the file `gate` exists. The records do not depend on it.
#include <unistd.h>

#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Gated {
  struct State {};
  std::string gate;

  explicit Gated(const tw::Parameters& p) : gate(p.text("gate")) {}

  void seed(tw::Particle<State>&, tw::Random&) const {}

  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    // Not remembered in the state, which must be the same whenever a leg is traced.
    static thread_local std::string seen_open;
    if (p.time < 0.2 || seen_open == gate) return;
    if (access(gate.c_str(), F_OK) == 0) seen_open = gate;
    usleep(100);
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out.position(p); }
};
TIDEWRIGHT_PHYSICS(Gated)

// Draws three particles in five to one wandering point, and makes their steps dear, so that nodes open
// replicas and shed their queues. A step that is lost or taken twice shows in every later record.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Crowd {
  struct State {
    double reacted;
  };

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      if (batch.id[i] % 5 >= 3) continue;
      const double point = 0.5 + 0.3 * tw::sin(batch.time[i]);
      for (auto& axis : batch.position) axis[i] += (point - axis[i]) * 0.1;
      double yield = batch.position[0][i];
      for (int turn = 0; turn < 900; ++turn) yield = tw::sqrt(yield * yield + 1e-3);
      batch.state[i].reacted += yield;
    }
  }

  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("reacted", p.state.reacted);
  }
};
TIDEWRIGHT_PHYSICS(Crowd)

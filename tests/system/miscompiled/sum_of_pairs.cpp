#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Budget {
  struct Bin {
    double gained, lost;
  };
  struct State {
    std::array<Bin, 4> bins;
    double net;
  };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    if (p.time > 0.045)
      for (Bin& bin : p.state.bins) bin.gained += random.uniform(), bin.lost -= random.uniform();
    double net = 0;
    for (int j = 0; j < 4; ++j) {
      net = net + p.state.bins[j].lost;
      net = net + p.state.bins[j].gained;
    }
    p.state.net = net;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    const Bin* b = p.state.bins.data();
    out("t0", b[0].lost), out("t1", b[0].gained), out("t2", b[1].lost), out("t3", b[1].gained);
    out("t4", b[2].lost), out("t5", b[2].gained), out("t6", b[3].lost), out("t7", b[3].gained);
    out("net", p.state.net);
  }
};
TIDEWRIGHT_PHYSICS(Budget)

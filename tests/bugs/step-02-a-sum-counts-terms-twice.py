"""A loop of C++ physics that adds two members of each element of an array counts some terms twice: 6.86 for -0.52.

g++ 12.2 vectorises `net += bin[j].lost; net += bin[j].gained;`, whose loads are not in the order of memory, as a sum in
order, and adds some lanes again. Which ones depends on the instruction set. The job is done and wrong, `reference` is
wrong too, and they differ. Broken: P2, P167, P199, P309. The control keeps the sum in a `volatile`.

Cause: src/physics/compile/compiler.cpp, compiling_options(): the loop vectoriser of g++ 12.2, which plain -O2 turns on
too. -fno-tree-loop-vectorize mends this case. Nothing compares the builds beyond the first particle's first step
(prepare.cpp, trial_of()).
"""

from step_lib import *

PHYSICS = """
struct Budget {
  struct Bin { double gained, lost; };
  struct State { Bin bins[4]; double net; };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    if (p.time > 0.045)
      for (Bin& bin : p.state.bins) bin.gained += random.uniform(), bin.lost -= random.uniform();
    %s double net = 0;
    for (int j = 0; j < 4; ++j) {
      net = net + p.state.bins[j].lost;
      net = net + p.state.bins[j].gained;
    }
    p.state.net = net;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    const Bin* b = p.state.bins;
    out("t0", b[0].lost), out("t1", b[0].gained), out("t2", b[1].lost), out("t3", b[1].gained);
    out("t4", b[2].lost), out("t5", b[2].gained), out("t6", b[3].lost), out("t7", b[3].gained);
    out("net", p.state.net);
  }
};
TIDEWRIGHT_PHYSICS(Budget)
"""


def expected(record):
    net = 0.0
    for j in range(8):
        net += record[f"t{j}"]
    return {"net": net}


judge_cpp(PHYSICS % "volatile", PHYSICS % "", expected)

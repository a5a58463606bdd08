"""A loop of C++ physics that keeps the last of several choices keeps another, in the AVX2 and AVX-512 builds.

`if (test[j]) factor = other[j] ? 0.5 : 0.25;` is vectorised by g++ 12.2 as a conditional reduction, which gives the wrong
value. The job is done, with wrong records, and `reference` is right. Broken: P2, P199, P309. The control's variable is
`volatile`.

Cause: src/physics/compile/compiler.cpp, compiling_options(): the loop vectoriser. -fno-tree-loop-vectorize mends this case.
"""

from step_lib import *

PHYSICS = """
struct Layers {
  struct State { double empty, wet[8], dry[8], factor; };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    for (int j = 0; j < 8; ++j) p.state.wet[j] = p.id * random.uniform(), p.state.dry[j] = p.id * random.uniform();
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      State& s = batch.state[i];
      %s double factor = 1;  // that of the last layer that is not empty
      for (int j = 0; j < 8; ++j)
        if (s.empty != s.wet[j]) factor = s.wet[j] >= s.dry[j] ? 0.5 : 0.25;
      s.factor = factor;
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("wet", p.state.wet[7]), out("dry", p.state.dry[7]), out("factor", p.state.factor);
  }
};
TIDEWRIGHT_PHYSICS(Layers)
"""
judge_cpp(
    PHYSICS % "volatile",
    PHYSICS % "",
    lambda r: {"factor": 0 if not r["time"] else 1 if not r["wet"] else 0.5 if r["wet"] >= r["dry"] else 0.25},
    needs="avx2",
)

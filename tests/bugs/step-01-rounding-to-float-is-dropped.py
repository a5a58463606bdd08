"""C++ physics that rounds two neighbouring doubles to floats keeps the unrounded values, in some builds only.

`double(float(x))` loses its rounding wherever g++ 12.2 packs two or four such conversions into one vector: it then takes
the pair of vector conversions for no change. Which statements it packs differs between the SSE2, AVX2 and AVX-512
builds, and between `step` and `step_ahead`. So a done job has wrong values, or other bits than `reference`, or a sound
job fails as "not deterministic". Broken: P2, P199, P309. The control passes each float through a `volatile`.

Cause: src/physics/compile/compiler.cpp, compiling_options(): -O2 -ftree-vectorize leaves the basic-block (SLP)
vectoriser on. -fno-tree-slp-vectorize mends this case.
"""

import numpy as np
from step_lib import *

PHYSICS = """
struct Single {  // keeps two sums as a model in single precision would
  struct State { double x, y, kept_x, kept_y; };
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      State& s = batch.state[i];
      s.x += batch.time[i], s.y += 3 * batch.time[i];
      %s float x = s.x, y = s.y;
      s.kept_x = x, s.kept_y = y;
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("a", p.state.x), out("b", p.state.y), out("kept_a", p.state.kept_x), out("kept_b", p.state.kept_y);
  }
};
TIDEWRIGHT_PHYSICS(Single)
"""
judge_cpp(
    PHYSICS % "volatile", PHYSICS % "const", lambda r: {"kept_a": np.float32(r["a"]), "kept_b": np.float32(r["b"])}
)

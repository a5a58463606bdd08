"""C++ physics that reads a position and later sets two coordinates to 0 reads the zeros, when it steps in batches.

g++ 12.2 takes the two stores out of the loop over a batch, as calls of memset, and puts one before the loop that still
reads the old values. The repeated steps may notice, and fail the sound job as "not deterministic". Otherwise the job is
done and wrong. Broken: P2, P80, P309. The control's zero is `volatile`.

Cause: src/physics/compile/compiler.cpp, compiling_options(): -O2 turns on -ftree-loop-distribute-patterns. This is not
the vectoriser: -fno-tree-vectorize does not mend it, and -fno-tree-loop-distribute-patterns does.
"""

from step_lib import *

PHYSICS = """
struct Channel {  // puts each particle back on a line, and sums how far from it it was
  struct State { double sum; };
  static %s double zero = 0;
  void seed(tw::Particle<State>& p, tw::Random&) const {
    p.position = p.id %% 200 == 199 ? tw::Vec{0.125, 0.5, 0.5} : tw::Vec{0, 0.5, 0};
    p.time = 0.01 * (p.id %% 5);
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.state.sum += p.position[2] * 0.25 + (p.position[2] - p.position[0]);
    tw::rk4(p, field, dt);
    p.position[2] = zero, p.position[0] = zero;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("sum", p.state.sum); }
};
TIDEWRIGHT_PHYSICS(Channel)
"""
judge_cpp(
    PHYSICS % "inline volatile",
    PHYSICS % "constexpr",
    lambda r: {"sum": 0.5 if r["time"] > 0.09 and r["trajectory"] % 200 == 199 else 0},
    needs="avx2",
    count=2000,
    field='source = "vortices"\ncells = [16, 16, 16]\ninterval = 0.25',
)

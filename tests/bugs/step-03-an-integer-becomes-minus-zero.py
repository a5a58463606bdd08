"""On a cluster, `double(int(x))` is -0.0 for x between -1 and 0, where C++ and `reference` give +0.0.

The job is done, with other records and another digest than `reference`. atan2, a division or copysign make the
difference large: here a bearing is -pi for +pi. Broken: P2, P199, P309. The control's integers are `volatile`.

Cause: src/physics/compile/compiler.cpp, compiling_options(): under -fno-trapping-math, g++ 12.2 turns the two
conversions into one trunc() where the processor has that instruction, so in the AVX2 and AVX-512 builds only.
"""

import math

from step_lib import *

PHYSICS = """
struct Bearing {  // of the particle's cell, from the middle of the gyre
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    %s int column = 10 * (p.position[0] - 1), row = 10 * (p.position[1] - 0.5);
    out.position(p);
    out("bearing", std::atan2(double(row), double(column)));
  }
};
TIDEWRIGHT_PHYSICS(Bearing)
"""
judge_cpp(
    PHYSICS % "volatile",
    PHYSICS % "const",
    lambda r: {"bearing": math.copysign(r["bearing"], int(10 * (r["y"] - 0.5)))},
    needs="avx2",
)

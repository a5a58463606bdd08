"""Row guest-01 (rest). One std::optional in a State turns off the comparison of all of it, so a physics that differs at every later step is done.

The physics keeps a static counter, against the rules, and from halfway adds it to a plain double that it records. The job is done with
other records than `reference` gives. In the control the State lacks the optional, which is never used, and the job fails as it should.

Promises: P310 (the job fails if a repeated step's State differs), P90, P2.
Cause: compared_bytes (include/tidewright/detail/entry.hpp) returns no byte at all if the State cannot be bit_cast at compile time, so
Runner::same_outcome (src/physics/calls/runner.cpp) compares nothing. Nothing warns of that.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *

PHYSICS = """#include <optional>
struct Counting {
  struct State { double mass; %s };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    static long calls = 0;
    tw::rk4(p, field, dt);
    if (p.time > 1) p.state.mass += ++calls;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("mass", p.state.mass); }
};
TIDEWRIGHT_PHYSICS(Counting)
"""


def trial(folder, fault):
    cluster = Up(folder).up(2)
    path = cpp_job(folder, PHYSICS % ("std::optional<double> landed_at;" if fault else "double landed_at;"))
    for _ in range(5):  # a particle that happens to be traced twice shows the difference by chance
        submitted = cluster.call("submit", path)
        if submitted.returncode == 2 and fault:
            return None
        job = must_do(submitted).stdout.strip()
        waited = cluster.call("wait", job, "--timeout", 60)
        say("wait:", brief(waited))
        need(cluster.state(job) in ("done", "failed"), "the job did not end")
        if waited.returncode == 0 and must_do(cluster.call("read", job)).stdout != tw("reference", path).stdout:
            return "half of all steps give another State when repeated, but the job is done, with other records than the reference's"


judge(trial)

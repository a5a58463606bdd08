"""With a std::optional in the State, steps that differ when repeated pass, as long as `record` does not show the difference at once.

The physics keeps a static counter, against the rules, which from halfway reaches the recorded mass one step later. The job is done
with other records than `reference` gives. In the control the State lacks the optional, and the job fails as it should.

Promises: P310, P2.
Cause: such a State's bytes cannot be compared, so Runner::same_outcome (src/physics/calls/runner.cpp) compares its records (lead-11).
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *

PHYSICS = """#include <optional>
struct Counting {
  struct State { double mass, next; %s };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    static long calls = 0;
    tw::rk4(p, field, dt);
    p.state.mass += p.state.next;
    if (p.time > 1) p.state.next = ++calls;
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

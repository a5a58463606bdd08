"""With a union in the State, steps that differ when repeated pass, as long as `record` does not show the difference at once.

The physics keeps a static counter, against the rules, which from halfway reaches the recorded mass one step later. The job is done
with other records than `reference` gives. In the control the State has no union, and the job fails as it should.

Promises: P310, P2.
Cause: include/tidewright/detail/members.hpp cannot tell which bytes of a union have a value, so it is compared by its records (rest-02).
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *

PHYSICS = """struct Counting {
  struct State { double mass; %s };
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
    path = cpp_job(folder, PHYSICS % ("union { double next; long count; };" if fault else "double next;"))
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

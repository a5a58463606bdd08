"""Row known-13. An index one past the end of a State's array changes ANOTHER particle's State, and the job is done.

A few of 1,000 particles each write bins[4] of four, once. `reference` gives every particle its mass of 1. On a cluster, particles that
did nothing wrong lose theirs. C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes bins[3].

Promises: P77 (bad C++ physics fails its own job), P5 (nothing wrong is labelled complete), P2. physics.md admits it.
Cause: a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and the physics is compiled with no check of array bounds.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *

PHYSICS = """struct Binned {
  struct State { double mass = 1; double bins[4] = {}; };
  int bin;
  explicit Binned(const tw::Parameters& p) : bin(p.number("bin")) {}
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i)
      if (batch.random(i).uniform() < 5e-5) batch.state[i].bins[bin] = 7;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("mass", p.state.mass); }
};
TIDEWRIGHT_PHYSICS(Binned)
"""


def trial(folder, fault):
    cluster = Up(folder).up(2)
    path = cpp_job(folder, PHYSICS)
    path.write_text(path.read_text() + f"parameters = {{ bin = {4.0 if fault else 3.0} }}\n")
    job = cluster.submit(path)
    waited = cluster.call("wait", job, "--timeout", 60)
    say("wait:", brief(waited))
    if fault and cluster.state(job) == "failed":
        return None
    must_do(waited)
    rows = [line.split(",") for line in must_do(cluster.call("read", job)).stdout.splitlines()]
    mass = rows[0].index("mass")
    if spoilt := sorted({int(row[0]) for row in rows[1:] if float(row[mass]) != 1}):
        return f"the job is done, and particles {spoilt} have a mass that no step of theirs gave them"


judge(trial)

"""A write one past the end of a State's array, through a pointer, changes another particle's State, and the job is done.

A few of 1,000 particles hand their four bins to a helper, which writes the fifth. Particles that did nothing wrong lose their mass of 1.
C++ leaves this undefined, so there are no right bits, but the job should fail. The control writes the fourth bin.

Promises: P77, P5, P2. physics.md admits it.
Cause: a Bunch (src/physics/calls/bunch.hpp) keeps States end to end, and a pointer carries no bounds for the compiler to check (lead-12).
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *

PHYSICS = """struct Binned {
  struct State { double mass = 1; double bins[4] = {}; };
  int bin;
  explicit Binned(const tw::Parameters& p) : bin(p.number("bin")) {}
  void fill(double* bins) const { bins[bin] = 7; }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i)
      if (batch.random(i).uniform() < 5e-5) fill(batch.state[i].bins);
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

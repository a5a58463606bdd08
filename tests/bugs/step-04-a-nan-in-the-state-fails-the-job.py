"""A deterministic C++ physics that keeps a NaN in its State fails on a cluster as "not deterministic".

The State has a value that is NaN until it is known, and a mean that is 0 / 0 until then. Their sum is a NaN whose sign
depends on the order of the operands, which g++ chooses otherwise in `step_ahead` than in `step`. The physics never uses
that sign, and `reference` runs it. Broken: P2, P309. The control gives the same records without adding two NaNs.

Cause: src/physics/calls/runner.cpp, Runner::same_outcome(): it takes all NaNs as equal in positions, as Packer::write
does in records, but compares the State byte by byte.
"""

from step_lib import *

PHYSICS = """
struct Visits {
  struct State { double first = NAN, score = 0, sum = 0, count = 0; };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    State& s = p.state;
    const bool inside = p.position[0] > 1.5;
    s.sum += inside ? p.position[1] : 0;
    s.count += inside ? 1.0 : 0.0;
    s.first = s.count == 1 ? s.sum : s.first;
    s.score = %s;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("score", p.state.score); }
};
TIDEWRIGHT_PHYSICS(Visits)
"""
SCORES = [
    "s.first * dt + s.sum / s.count",
    "s.sum / s.count + s.first",
    "s.sum / s.count * s.first",
    "s.score + s.sum / s.count + s.first * p.position[1]",
    "(s.first + p.position[0]) * (s.sum / s.count + dt)",
    "s.first - s.sum / s.count * dt + s.score",
]
with scratch() as folder, Cluster(folder) as cluster:
    for n, score in enumerate([f"s.count == 0 ? NAN : {SCORES[0]}", *SCORES]):
        job = write_job(folder, f"visits{n}.cpp", PHYSICS % score, count=2000, end=1.0)
        if found := troubles_of(cluster, job, lambda record: {}):
            verdict(1 if n else 2, f"with `{score}`, " + "; ".join(found))
        print(f"`{score}` is right")
verdict(0, "each job is done, with the reference's bits")

"""A node that joins a job with a grid, and has less --particle-memory than the nodes that took the job, takes many times that in a recount.

Here it replaces a lost node. In the control one node has the smaller memory from the start.

Promise: P55, a node stays within its two memories and the stated overhead; P532, a recount takes an eighth of --particle-memory, twice
that during one; P21, nodes may join a running job.
Cause: `choose_recount_shards` and `choose_recount_legs` (src/job/plan.cpp) fix the size of a recount's waves at `submit`.
`Recounts::wave_size` (src/control/coordinator/recounts.cpp) never looks at the memory of the nodes that count, and `Recounter` (src/traversal)
gathers all of a wave's copies in `released_`, which nothing bounds. From reading. Homes do go by the node's own memory.
"""

from flow_lib import *

PHYSICS = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Laden {
  struct State { double load[256]; };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); p.state.load[0] += 1; }
};
TIDEWRIGHT_PHYSICS(Laden)
"""
SMALL = 64
# docs/cluster.md and docs/limits.md: both memories, the overhead, one thread, and all that grids and recounts may take.
ALLOWED = SMALL + 16 + 96 + 32 + 3 + 2 * SMALL // 8 + 32 + 40


def trial(folder, first_mib):
    cluster = Cluster(folder, etcd=(0,), options=["--field-memory", "16MiB"])
    cluster.start([0], "--particle-memory", "4GiB").start([1], "--particle-memory", f"{first_mib}MiB").settle()
    (folder / "laden.cpp").write_text(PHYSICS)
    job = cluster.submit(
        job_file(
            folder,
            "job",
            field={"source": "jet", "cells": [16, 16, 16], "interval": 0.25},
            particles={"count": 500_000},
            time={"start": 0.0, "end": 0.5, "step": 0.005},
            physics={"source": "laden.cpp"},
            tuning={"leg_steps": 100},
            grid=[{"name": "g", "x": [0, 1, 10], "y": [0, 1, 10]}],
        )
    )
    need(until(lambda: cluster.status(job).get("share_stepped", 0) > 0.4, 60, 0.02), "the job did not begin")
    cluster.kill([1])
    cluster.start([2], "--particle-memory", f"{SMALL}MiB")
    waited = cluster.call("wait", job, "--timeout", 80)
    peak, recounts = cluster.memory()[-1], sum(cluster.log(node).count("counted again") for node in range(3))
    say(
        f"a node of {first_mib} MiB is replaced by one of {SMALL}: {gist(cluster.status(job))}, {recounts} recounts, a peak of {peak} MiB, where {ALLOWED} are allowed"
    )
    cluster.close()
    need(recounts, "there was no recount")
    return peak, waited.returncode


def story(folder):
    peak, code = trial(folder / "control", SMALL)
    need(peak <= ALLOWED and code == 0, "the control failed")
    peak, code = trial(folder / "trial", 4096)
    if peak > ALLOWED or code:
        return f"a node with {SMALL} MiB for particles took {peak} MiB, where {ALLOWED} are allowed" + (
            ", and the job did not end" if code else ""
        )


run(story)

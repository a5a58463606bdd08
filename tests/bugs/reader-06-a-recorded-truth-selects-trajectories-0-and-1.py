"""A physics records a truth, `beached`. Python gives it back as 0.0 and 1.0. `job.dataset(trajectory=ds.beached.isel(obs=-1))` then has as many rows
as the job, all copies of trajectories 0 and 1. `scan` and `export` look at just those two. Likewise a list of truths in `time=` is taken
for the times 0 and 1 of a synthetic flow, though an array of them is refused.

Promises: P178, P274 ("`trajectory` and `member` also take a mask"), P70. A refusal would do.
Cause: python/tidewright/selections.py, _checked() and _listed(), know a mask only by its dtype, even if it is labelled along `trajectory`, has one
value for each and holds only 0 and 1. python/tidewright/times.py, moment_text(), takes a bool for a number.
"""

from user_lib import differs, judge, saved, tw

PHYSICS = saved(
    """
import tidewright as tw

@tw.physics()
def drift(p, field, dt):
    tw.rk4(p, field, dt)

@drift.record
def _(p, field):
    return {"beached": p.id >= 7}
""",
    ".py",
)
SPEC = {
    "field": {"source": "double-gyre", "cells": [64, 32], "interval": 0.25},
    "time": {"start": 0, "end": 4, "step": 0.25, "record_every": 1},
    "particles": {"count": 10},
    "physics": {"source": PHYSICS},
}


def are_the_beached(result):
    return differs("trajectories", result.trajectory.values.tolist(), [7, 8, 9])


with tw.Cluster.start("cluster", nodes=2, threads=1, field_memory="128MiB") as cluster:
    job = cluster.submit(SPEC).wait(progress=False)
    whole = job.dataset().load()
    beached, late = whole.beached.isel(obs=-1), (whole.time.values[0] > 2).tolist()
    judge(
        {"a mask of truths": lambda: are_the_beached(job.dataset(trajectory=beached == 1))},
        {
            "dataset": lambda: are_the_beached(job.dataset(trajectory=beached)),
            "scan": lambda: are_the_beached(job.scan("p.time > 0", trajectory=beached)),
            "export": lambda: are_the_beached(tw.open_dataset(job.export("some.nc", ids=beached))),
            "truths for times": lambda: differs("times", job.dataset(time=late).time.values[0].tolist(), [3.0, 4.0]),
        },
    )

"""A physics records NaN for some particles, but not for particle 0. `job.dataset()` and `tw.trace(cluster=...)` still list that variable in
`tidewright_without_nan`. Going on from that untouched result is then refused: "its 'q' has missing values, and had none when it was exported".
The same call without a cluster, and the job's export, are right.

Promises: P270, P288, P69, P87.
Cause: python/tidewright/results.py, job_dataset(), takes the attributes from an export of trajectory 0 alone, and drops only its ids and digest.
"""

from user_lib import A_DAY, differs, judge, saved, trace, tw, wind

PHYSICS = saved(
    """
import numpy as np
import tidewright as tw

@tw.physics(q=1.0)
def drift(p, field, dt):
    tw.rk4(p, field, dt)
    if p.lon > 8:
        p.q = np.nan
""",
    ".py",
)
WIND = saved(wind(), ".nc")


def first_day(**where):
    return tw.trace(PHYSICS, WIND, lon=[2, 10], lat=0, progress=False, **where, **A_DAY)


def labelled(result):
    is_listed = "q" in result.attrs.get("tidewright_without_nan", "").split()
    return f"q is {result.q.values.tolist()}, and is listed as without NaN" if is_listed else None


def goes_on(result):
    return differs(
        "trajectories", trace(PHYSICS, WIND, continue_from=result, start="2020-01-02", **A_DAY).sizes["trajectory"], 2
    )


ALONE = first_day(threads=1)
with tw.Cluster.start("cluster", nodes=2, threads=1, field_memory="128MiB") as cluster:
    ON_NODES = first_day(cluster=cluster)
judge(
    {"the attribute, alone": lambda: labelled(ALONE), "going on, alone": lambda: goes_on(ALONE)},
    {
        "the attribute, from a cluster": lambda: labelled(ON_NODES),
        "going on, from a cluster": lambda: goes_on(ON_NODES),
    },
    may_refuse=False,
)

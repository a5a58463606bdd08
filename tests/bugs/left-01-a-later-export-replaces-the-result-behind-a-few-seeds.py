"""The export of a submitted job replaces the earlier result whose ends are a few of its many seeds.

Five particles go on from their exact ends, between a thousand new ones. In the control the seeds are the ends alone.

Promises: P63, and exports.md: "never one of the job's own inputs".
Cause: a job keeps only 64 of its seeds for Search (src/export/unnamed_inputs.cpp). Only `tw.trace` compares them all (eighth-01).
"""

import contextlib

from user_lib import *

WIND = saved(wind(), ".nc")
RANDOM = np.random.default_rng(1)
RANGES = {"lon": (2, 8), "lat": (-3, 3)}


def keeps(path, new):
    first = {name: RANDOM.uniform(*ends, 5) for name, ends in RANGES.items()}
    last = trace(tw.rk4, WIND, out=path, **first, **A_DAY).load().isel(obs=-1)
    before = Path(path).read_bytes()
    seeds = {name: np.insert(RANDOM.uniform(*ends, new), new // 2, last[name].values) for name, ends in RANGES.items()}
    with tw.Cluster.start(path + ".cluster", nodes=2, threads=1) as cluster:
        job = cluster.submit(job_file(WIND, time=A_DAY | {"start": "2020-01-02"}), seeds=seeds).wait(progress=False)
        job.export("other-" + path)
        with contextlib.suppress(tw.BadInput):
            job.export(path)
    return None if Path(path).read_bytes() == before else "the earlier result was overwritten"


judge({"its ends": lambda: keeps("a.nc", 0)}, {"its ends among new seeds": lambda: keeps("b.nc", 1000)})

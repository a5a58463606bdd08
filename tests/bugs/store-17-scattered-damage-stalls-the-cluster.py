"""Scattered damage in ONE copy of a job with many legs is never mended, and coordinators keep deposing each other.

A job has 40,000 legs. About every other chunk in one node's file is damaged, and the node restarts. Whichever node is coordinator then
spends seconds on each report of that shard, is taken for dead, and is replaced. In one run nothing was mended in 270 s, and 3 of 9
other jobs were refused for "too few nodes". In the control as many chunks are damaged, but side by side, and are mended within seconds.

Promises: P12, P32, P33, P15.
Cause: the holes split the shard into thousands of holdings. Catalog::replace compares each with all others, and Catalog::advance
(src/control/coordinator/catalog.cpp) walks all of them for each stretch, in refresh() and in stretches(), on the coordinator's loop.
Each chunk that is mended has the whole shard reported again.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder).start(range(3)).settle()
    job = lab.finish(
        gyre_job(folder, count=2, end=400.0, every=0.01), "copies=3", "tuning.leg_steps=1", "tuning.shard_size=2"
    )
    lab.kill([1])
    for file in lab.files(1, job, "chunks"):
        spoil(file, every=512) if fault else spoil(file, every=64, end=file.stat().st_size // 2)
    lab.start([1])
    time.sleep(5)
    began, leaders = time.time(), []

    def is_well():
        status = lab.status()
        leaders.append(status.get("coordinator"))
        return status.get("healthy") and lab.state(job) == "done"

    if until(is_well, 90, 1):
        return say(f"repaired after {time.time() - began:.0f} s")
    changes = sum(one != other for one, other in zip(leaders, leaders[1:]))
    status = lab.status(job)
    return f"{time.time() - began:.0f} s after one copy was damaged, the lead has changed {changes} times and the job is {status['state']}: {status['reason']}"


judge(trial)

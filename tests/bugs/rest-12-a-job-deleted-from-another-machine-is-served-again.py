"""A job that was deleted with another copy of the cluster file is `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196, P45, P144.
Cause: without `--data`, `move` knows only the deletions that are listed beside its own cluster file (lead-15).
"""

import shutil
import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    cluster = ops_lib.Cluster(folder).start(range(5)).settle()
    job = cluster.finish(gyre_job(folder), "tuning.shard_size=50")
    records = need(cluster.records(job), "read failed")
    time.sleep(2)
    cluster.stop([3, 4])
    cluster.settle()
    must_do(tw("delete", job, "--cluster", shutil.copy(cluster.file, folder / "copy.toml")))
    time.sleep(2)
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start([3, 4, 5] if fault else [3, 4, 5, 0]).settle()
    if until(lambda: job in [each["id"] for each in cluster.status().get("jobs", [])], 70, 1):
        cluster.call("wait", job, "--timeout", 20)
        return f"the deleted job is {cluster.status(job)['state']}; read gives all its records: {cluster.records(job) == records}"


judge(trial)

"""A job that was deleted with another copy of the cluster file is readable again after a move, while the nodes that noted it are late.

Two of five nodes are away as the job is deleted. The cluster is moved without `--data`, and the three others are over a minute late.
In the control `delete` and `move` use the same file.

Promises: P196 (a job stays deleted while any node's note survives), P45.
Cause: move_cluster (src/deploy/move.cpp) can reach only the list of deletions that lies beside its own cluster file (lead-15).
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    cluster = ops_lib.Cluster(folder).start(range(5)).settle()
    job = cluster.finish(gyre_job(folder), "tuning.shard_size=50")
    records = need(cluster.records(job), "read failed")
    time.sleep(2)
    cluster.stop([3, 4])
    other = shutil.copy2(cluster.settle().file, folder / "other.toml")
    must_do(tw("delete", job, "--cluster", other if fault else cluster.file))
    time.sleep(2)
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start([3, 4, 5]).settle()
    if until(lambda: job in [each["id"] for each in cluster.status().get("jobs", [])], 70, 1):
        cluster.call("wait", job, "--timeout", 20)
        return f"the deleted job is {cluster.status(job)['state']}; read gives all its records: {cluster.records(job) == records}"


judge(trial)

"""Row known-53. A job that `delete` confirmed is `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196 (a job stays deleted while any node's note survives), P45, P144.
Cause: Coordinator::have_all_arrived (src/control/coordinator/coordinator.cpp) stops waiting after a minute, and Deeds::restore then
believes the old deeds. move_cluster (src/deploy/move.cpp) carries no list of deletions over.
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
    cluster.settle().must("delete", job)
    time.sleep(2)
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start([3, 4, 5] if fault else [3, 4, 5, 0]).settle()
    if until(lambda: job in [each["id"] for each in cluster.status().get("jobs", [])], 70, 1):
        cluster.call("wait", job, "--timeout", 20)
        return f"the deleted job is {cluster.status(job)['state']}; read gives all its records: {cluster.records(job) == records}"


judge(trial)

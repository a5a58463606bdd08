"""A deleted job is served again after a move, if FILE.before was once moved itself, and never used.

FILE.before is moved by mistake, and the cluster goes on with FILE. Two of five nodes are away as a job is deleted. FILE is moved without
`--data`, and the three others are over a minute late. In the control FILE.before is left alone.

Promises: P196, P45, and docs/moving.md: "This holds for the last 1,000 deletions in `FILE.deleted`".
Cause: move_cluster (src/deploy/move.cpp) puts the deletions of the file with the higher number in place of FILE's own.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    cluster = ops_lib.Cluster(folder).move(range(5))
    if fault:
        must_do(tw("move", "--cluster", f"{cluster.file}.before", "--etcd", cluster.address(0), "--nodes", 5))
    job = cluster.start(range(5)).settle().finish(gyre_job(folder), "tuning.shard_size=50")
    records = need(cluster.records(job), "read failed")
    time.sleep(2)
    cluster.stop([3, 4])
    must_do(tw("delete", job, "--cluster", cluster.settle().file))
    time.sleep(2)
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start([3, 4, 5]).settle()
    if until(lambda: job in [each["id"] for each in cluster.status().get("jobs", [])], 70, 1):
        cluster.call("wait", job, "--timeout", 20)
        return f"the deleted job is {cluster.status(job)['state']}; read gives all its records: {cluster.records(job) == records}"


judge(trial)

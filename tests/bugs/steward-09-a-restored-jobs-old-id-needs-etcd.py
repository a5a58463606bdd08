"""While etcd has no quorum, a restored job cannot be read by its old id, though it can by its new one.

A job is backed up, and restored into another cluster of five nodes. Two of the three that run etcd are killed. Every chunk has a living
copy, and `read NEW` gives all the records. `read OLD` exits 1. The control reads both before the fault.

Promises: P31 (results can be read while etcd is down), P439 (a restored job's old id serves for reading).

Cause: only the coordinator knows former ids, and Desk::try_to_answer (src/control/coordinator/desk.cpp) looks them up only after a
fresh write to etcd. Worker::answer (src/control/worker.cpp) goes by a job's own id alone, though its status has `former_ids`.
"""

import time

from ops_lib import Cluster, brief, gyre_job, need, run, say


def story(folder):
    first = Cluster(folder / "first", etcd=(0,)).start(range(2)).settle()
    old = first.finish(gyre_job(folder))
    truth = need(first.records(old), "the job cannot be read")
    first.must("backup", folder / "saved")
    first.kill()

    cluster = Cluster(folder / "second").start(range(5)).settle()
    new = cluster.must("restore", folder / "saved").stdout.split()[-1]
    cluster.await_health()
    time.sleep(8)  # for the spare copies
    need(cluster.records(old) == cluster.records(new) == truth, "control: the restored job cannot be read")
    cluster.kill([1, 2])
    time.sleep(5)
    need(cluster.records(new) == truth, "without etcd, the new id cannot be read either")
    say("without etcd, the new id gives all the records")
    if cluster.records(old) != truth:
        return f"without etcd, the old id cannot be read: {brief(cluster.call('read', old))}"


run(story)

"""The cluster is called healthy while a restarted node has not checked its disk.

The manual tells operators to restart nodes one by one, and that a restarted node makes the cluster unhealthy until it has checked its disk.
That holds only if some job happens to lack copies. Here the node's reads are slow, and `status` itself lists it as not ready.

Promises: P212 (0 if "a restarted node has not checked its disk"), P211.
Cause: Health::of (src/control/health.cpp) never looks at the nodes. It goes by the jobs' `shortage`, and Supervisor::is_counted_ stays
true once it has been set.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start([0]).settle().start([1, 2]).settle()
    job = lab.finish(gyre_job(folder))
    need(
        until(lambda: min(map(lab.stored, range(3))) >= lab.status(job)["stored_bytes"], 30),
        "the spare copies were not made",
    )
    time.sleep(2)
    lab.kill([2])
    lab.start_under(2, strace("pread64", "delay_enter=20s", lab.files(2, job, "chunks")) if fault else [])
    time.sleep(4)
    unchecked = healthy = 0
    for _ in range(10):
        status = lab.status()
        if not all(node["ready"] for node in status["nodes"]):
            unchecked += 1
            healthy += status["healthy"] and "tidewright_cluster_healthy 1" in lab.call("status", "--prometheus").stdout
        time.sleep(0.5)
    say(lab.call("status").stdout)
    need(unchecked == (10 if fault else 0), "the check of the disk did not take as long as it should")
    if healthy:
        return f"healthy in {healthy} of {unchecked} looks while a restarted node had not checked its disk"


judge(trial)

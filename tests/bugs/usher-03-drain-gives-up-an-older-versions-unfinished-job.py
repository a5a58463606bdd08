"""A node that runs without its mount is called safe to stop, though that disk has the only copies of an unfinished job of 0.11.0.

Nodes 1 and 2 hold the job's prefixes, which no later version traces again. After the upgrade node 2 is lost, and node 1 restarts
without its mount. The cluster is healthy, and `drain` of node 1 exits 0. In the control the job was cancelled after the upgrade:
the cluster is unhealthy, and `drain` waits. TIDEWRIGHT_0_11_0 must name the program of 0.11.0.

Promises: P226 (`drain` exits 0 only once the others hold enough copies), P120 (what the version before stored stays readable), P175.
Cause: Supervisor::legs_missing (src/control/coordinator/supervisor.cpp) is 0 for every open job, since "what an open job lacks is traced".
"""

import signal
import time

from lead_lib import BINARY, Lab, await_first_leg, brief, gated_job, must_do, need, run, say, send, until
from ops_lib import older


def is_given_up(folder, is_cancelled):
    lab = Lab(folder, etcd=(0,))
    lab.binary = older("TIDEWRIGHT_0_11_0")
    lab.in_order(range(3))
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, job)
    lab.kill()

    lab.binary = BINARY
    lab.start(range(4)).settle()
    need(until(lambda: lab.state(job) == "paused" and lab.healthy(), 60), "the job is not paused")
    if is_cancelled:
        must_do(lab.call("cancel", job))
    stored = must_do(lab.call("read", job)).stdout.count("\n") - 1
    time.sleep(3)
    need(stored > 0 and sorted(lab.having(job, "chunks")) == [1, 2], "other nodes hold the job")

    lab.kill([1, 2])
    lab.data(1).rename(folder / "unmounted")
    lab.start([1])
    need(until(lambda: lab.coordinator() in (0, 1, 3), 60), "nobody leads")
    time.sleep(5)
    lab.settle()
    healthy = until(lab.healthy, 5)
    drained = lab.call("drain", lab.address(1), "--timeout", 12)
    left = lab.call("read", job).stdout.count("\n") - 1
    say(f"{folder.name}: healthy: {healthy}; {left} of {stored} records; drain:", brief(drained))
    lab.kill()
    return drained.returncode == 0 and left < stored


def story(folder):
    need(not is_given_up(folder / "control", True), "the control failed")
    if is_given_up(folder / "trigger", False):
        return "drain exited 0 for the node with the only copies of an older version's unfinished job"


run(story)

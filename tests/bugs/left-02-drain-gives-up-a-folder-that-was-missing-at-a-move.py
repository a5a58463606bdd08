"""A node that comes through a move without its mount is called safe to stop, though that disk has a cancelled job's only copies.

Nodes 1 and 2 hold a cancelled job's prefixes. Node 2 is lost, the cluster is moved, and node 1 starts without its mount.
`drain` of node 1 exits 0. In the control all restart without a move, and `drain` waits.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145, P44 (`cancel` keeps what was stored).
Cause: Departures::why_it_may_hide (src/control/coordinator/departures.cpp) knows a node's last disk only from etcd, which a move founds anew.
"""

import signal

from lead_lib import Lab, await_first_leg, brief, gated_job, judge, must_do, need, say, send, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, job)
    must_do(lab.call("cancel", job))
    need(lab.having(job, "chunks") == [1, 2], "other nodes hold the job")
    lab.kill([1, 2])
    lab.data(1).rename(folder / "unmounted")
    send([lab.running[0].pid], signal.SIGCONT)
    lab.start([3]).settle()
    need(until(lambda: lab.having(job, "job"), 60), "the others did not get the deed")
    if fault:
        lab.move_to([0, 1, 3])
    else:
        lab.kill()
        lab.start([0, 1, 3]).settle()
    need(until(lambda: lab.state(job) == "cancelled", 60), "the job is not known")
    drained = lab.call("drain", lab.address(1), "--timeout", 12)
    say("drain:", drained.stdout.splitlines(), brief(drained))
    if drained.returncode == 0:
        return "drain exited 0 for the node whose unmounted disk has a cancelled job's only copies"


judge(trial)

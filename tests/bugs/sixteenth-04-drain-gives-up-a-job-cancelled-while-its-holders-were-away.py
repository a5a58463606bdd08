"""A node that runs without its mount is called safe to stop, though that disk has the only copies of a cancelled job's results.

Nodes 1 and 2 hold a job's prefixes, and go down. The job is cancelled before it has been traced that far again. Node 2 is lost,
and node 1 restarts without its mount. The cluster is healthy, and `drain` of node 1 exits 0. In the control the job is cancelled
before they go down, and `drain` waits.

Promises: P173 and P226 (`drain` exits 0 only once the others hold enough copies), P44 (`cancel` keeps what was stored), P175.
Cause: Desk::cancel (src/control/coordinator/desk.cpp) records the share that living nodes hold just then, and Supervisor::take_stock
keeps no high mark for an open job. So legs_missing is 0, and Departures::why_it_may_hide overlooks every sign.
"""

import signal
import time

from lead_lib import Lab, await_first_leg, brief, gated_job, judge, must_do, need, say, send, until

FAST_UNTIL_TOLD = 'p.time < 0.25 && access((gate + ".slow").c_str(), F_OK) != 0'


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    path, gate = gated_job(folder)
    source = folder / "slow.cpp"
    source.write_text(source.read_text().replace("p.time < 0.25 || open", FAST_UNTIL_TOLD))
    job = lab.submit(path)
    await_first_leg(lab, job)
    gate.with_suffix(".gate.slow").touch()  # so that tracing it again takes a while, as with a real job
    stored = must_do(lab.call("read", job)).stdout
    if not fault:
        must_do(lab.call("cancel", job))
    lab.kill([1, 2])
    send([lab.running[0].pid], signal.SIGCONT)
    lab.start([3])
    need(until(lambda: lab.coordinator() in (0, 3) and lab.ready() == 2, 60), "the others do not go on")
    if fault:
        must_do(lab.call("cancel", job))

    lab.data(1).rename(folder / "unmounted")
    lab.start([1]).settle()
    time.sleep(3)
    healthy = until(lab.healthy, 5)
    drained = lab.call("drain", lab.address(1), "--timeout", 12)
    left = lab.call("read", job).stdout
    say(f"healthy: {healthy}; {len(left.splitlines())} of {len(stored.splitlines())} lines; drain:", brief(drained))
    if drained.returncode != 0 or left == stored:
        return None
    lab.kill([1], wipe=True)
    (folder / "unmounted").rename(lab.data(1))
    lab.start([1]).settle()
    need(until(lambda: lab.call("read", job).stdout == stored, 20), "that disk did not have the results")
    return "drain exited 0 for the node whose unmounted disk had the only copies of a cancelled job"


judge(trial)

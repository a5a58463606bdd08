"""A node that runs without its mount is called safe to stop, though the unmounted disk has a cancelled job's only copies.

Nodes 1 and 2 hold its prefixes. Node 2 is lost, and node 1 restarts without its mount. `drain` of node 1 exits 0 if an old copy of its
folder lies beneath the mount, or if `forget --absent` was run while it was down. In the control neither is so, and `drain` waits.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P44 (`cancel` keeps what was stored).
Cause: for such a job Departures::why_it_may_hide (src/control/coordinator/departures.cpp) still needs a sign from the node (twelfth-01).
"""

import shutil
import signal

from lead_lib import Lab, await_first_leg, brief, gated_job, must_do, need, run, say, send, until


def is_given_up(folder, trigger):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    lab.kill([1], number=signal.SIGTERM)
    shutil.copytree(lab.data(1), folder / "beneath")
    lab.start([1]).settle()
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, job)
    must_do(lab.call("cancel", job))
    need(lab.having(job, "chunks") in ([1, 2], [2, 1]), "other nodes hold the job")
    lab.kill([1, 2])
    lab.data(1).rename(folder / "unmounted")
    send([lab.running[0].pid], signal.SIGCONT)
    lab.start([3])
    need(until(lambda: lab.coordinator() in (0, 3), 60), "nobody leads")
    lab.settle()
    if trigger == "an old copy":
        (folder / "beneath").rename(lab.data(1))
    if trigger == "forget":
        must_do(lab.call("forget", "--absent"))
    lab.start([1]).settle()
    need(until(lambda: lab.state(job) == "cancelled", 60), "the job is not known")
    drained = lab.call("drain", lab.address(1), "--timeout", 12)
    say(f"{trigger}: drain:", drained.stdout.splitlines(), brief(drained))
    lab.kill()
    return drained.returncode == 0


def story(folder):
    need(not is_given_up(folder / "control", "control"), "the control failed")
    triggers = [each for nth, each in enumerate(("an old copy", "forget")) if is_given_up(folder / str(nth), each)]
    return (
        triggers
        and f"drain exited 0 for the node with a cancelled job's only copies, after {' and after '.join(triggers)}"
    )


run(story)

"""A node that runs without its mount is called safe to stop, though the unmounted disk has a done job's only copies.

Nodes 1 and 2 hold a done job whose wind is gone. Node 2 is lost, and node 1 restarts without its mount. `drain` of node 1 exits 0,
with `status` counting missing chunks, if either
- beneath the mount lies the folder from which the disk was once copied, or
- `forget --absent` was run while node 1 was down.
In the control the mount point is empty and nobody was forgotten: `drain` waits, and the job is whole once the disk is back.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145, P33 (old disks are not trusted).
Cause: Departures::why_it_may_hide (src/control/coordinator/departures.cpp) needs a sign from the node. An old copy has the same
identity and an old list of files (src/store/manifest.cpp). Coordinator::follow_roster drops a forgotten node's last disk.
"""

import shutil
import signal

from lead_lib import Lab, brief, file_job, must_do, need, run, say, send, until


def is_given_up(folder, trigger):
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    lab.kill([1], number=signal.SIGTERM)
    shutil.copytree(lab.data(1), folder / "beneath")
    lab.start([1]).settle()
    send([lab.running[0].pid], signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: lab.ready() == 2 and lab.coordinator() in (1, 2), 30), "node 0 is not absent")
    job = lab.finish(file_job(folder))
    (folder / "wind.nc").unlink()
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
    need(until(lambda: lab.status(job).get("chunks_missing"), 30), "the chunks were not missed")
    drained = lab.call("drain", lab.address(1), "--timeout", 12)
    say(f"{trigger}: drain:", drained.stdout.splitlines(), brief(drained))
    if trigger == "control":
        lab.kill([1], wipe=True)
        (folder / "unmounted").rename(lab.data(1))
        must_do(lab.start([1]).call("wait", job, "--timeout", 40))
    lab.kill()
    return drained.returncode == 0


def story(folder):
    need(not is_given_up(folder / "control", "control"), "the control failed")
    triggers = [each for nth, each in enumerate(("an old copy", "forget")) if is_given_up(folder / str(nth), each)]
    return (
        triggers and f"drain exited 0 for the node with a done job's only copies, after {' and after '.join(triggers)}"
    )


run(story)

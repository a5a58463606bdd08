"""Nodes that join after a deletion note it in vain, if a `restore` had once found the job "already there".

Promises: P45 (`delete` holds, and frees even a disk that was away), P144, P173 (drained nodes may be destroyed).

Story: `restore` is repeated on three nodes. The job is deleted while node 2 is switched off. Nodes 3 and 4 join and
note the deletion. Node 1 is drained and destroyed. Then etcd's machine is lost, and `move` brings up the others.
The job is back, though two of the three disks note its deletion. The control leaves out the `restore`.

Cause: as in last-01. A node that joins after a deletion has no deed, so its note has the number 0, and is void.
`drain` takes such notes for copies of the sound ones, so these dwindle as machines are replaced.
"""

from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(gyre_job(folder, count=200), seconds=30)
    need(lab.call("backup", folder / "saved").returncode == 0, "backup")
    if fault:
        restored = lab.call("restore", folder / "saved", timeout=40)
        need(restored.returncode == 0, f"restore: {brief(restored)}")
    time.sleep(2)
    lab.kill([2], number=signal.SIGTERM)
    need(lab.call("delete", job).returncode == 0, "delete")
    lab.start([3, 4]).settle()
    drained = lab.call("drain", lab.address(1), timeout=40)
    say("drain:", brief(drained), drained.stdout.strip())
    need(drained.returncode == 0, "drain")
    need(all(job in (lab.data(node) / "deleted.jobs").read_text() for node in (3, 4)), "the new nodes have no notes")
    lab.kill([0, 1], wipe=True)
    lab.move_to([3, 4, 2])
    say("forget:", brief(lab.call("forget", lab.address(0), lab.address(1))))
    lab.knows(job, 10)
    read = lab.call("read", job, timeout=30)
    say("state:", lab.state(job), "; read:", brief(read))
    if lab.state(job) != "error":
        return f"the deleted job is {lab.state(job)}, and `read` gives {len(read.stdout.splitlines())} lines"


judge(trial)

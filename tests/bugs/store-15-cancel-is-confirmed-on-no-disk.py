"""`cancel` exits 0 though no disk could note it, and after `move` the job runs again.

Other programs have filled the nodes' disks, so the job is paused, and its user cancels it. Fifteen seconds later the nodes are stopped,
room is made, and the cluster is moved, as the Slurm script does for each allocation. No disk is lost. `delete` exits 1 in the same state.
In the control the disks have room.

Promises: P44 (`cancel` holds), P186 (`move` loses nothing).
Cause: Desk::look_up (src/control/coordinator/desk.cpp) accepts a Cancel whose deed is not safe, after 3 s or at once if the cluster
has trouble. Health::of does not warn of such a deed, and `move` does not read the old etcd.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([0, 1], 700).in_order(range(2))
    job = lab.submit(gyre_job(folder, count=2000, end=100000.0), *NEVER_STORES)
    if fault:
        lab.disks[0].fill(but=120 * 2**20)  # etcd has the room that it needs
        lab.disks[1].fill()
        need(until(lambda: lab.state(job) == "paused", 20), "the job did not pause")
    cancelled = lab.call("cancel", job)
    if cancelled.returncode != 0:
        return None if fault else "cancel failed"
    time.sleep(15 if fault else 1)
    lab.kill(number=signal.SIGTERM)
    for disk in lab.disks.values():
        (disk.path / "filler").unlink(missing_ok=True)
    lab.move_to([0, 1])
    need(lab.knows(job), "the job is forgotten")
    if not until(lambda: lab.state(job) == "cancelled", 10):
        return f"cancel exited 0, and after `move` the job is {lab.state(job)}"


judge(trial)

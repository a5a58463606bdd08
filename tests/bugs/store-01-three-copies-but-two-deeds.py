"""A job with copies = 3 is `done`, and the cluster healthy, with its deed on only two disks. Losing those two nodes loses the job.

One of three nodes loses the job's deed while another program has filled its disk, so that it cannot be written again. Nothing says so.
The other two machines are then lost, which three copies are meant to outlive, and the cluster is moved as the manual says. The third disk
has every chunk, but the cluster answers that there is no such job.

Promises: P172, P194 (the deed has the job's `copies`), P144, P186, P27.
Cause: Deeds::is_twice, is_safe, spread_ending and keepers (src/control/coordinator/deeds.cpp) ask for two disks, whatever `copies` is.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([2]).start(range(3)).settle()
    job = lab.finish(gyre_job(folder), "copies=3")
    need(until(lambda: len(lab.having(job, "job")) == 3, 10), "not every node has the deed")
    time.sleep(2)
    lab.kill([2])
    if fault:
        lab.files(2, job, "job")[0].unlink()
    lab.disks[2].fill()
    lab.start([2]).settle()
    time.sleep(12)
    state, healthy, verified = lab.state(job), lab.healthy(), lab.call("verify", job).returncode
    say(f"{state}, healthy: {healthy}, verify exits {verified}; deeds on {lab.having(job, 'job')}")
    if state != "done":
        return None if fault else f"the job is {state}"
    lab.kill([0, 1], wipe=True)
    (lab.disks[2].path / "filler").unlink()
    lab.move_to([3, 4, 2])
    if not lab.knows(job):
        return f"a job with copies = 3 was done (healthy: {healthy}), and is forgotten after the loss of two nodes: {lab.status(job)['reason']}"


judge(trial)

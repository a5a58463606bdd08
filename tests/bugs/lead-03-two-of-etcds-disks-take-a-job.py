"""Row known-03. Two of etcd's three disks are lost, and jobs that were submitted while the third member was away are forgotten.

Two of the four nodes keep their disks, and one of those ran throughout. etcd starts again from the old log by itself, and nothing tells
of the loss. In the control the third member is there as the jobs are submitted.

Promises: P27 (never forgotten), P144 (a job outlives all of etcd's disks, and an etcd that goes back in time).
Cause: as in lead-02, Deeds::keepers (src/control/coordinator/deeds.cpp) may put both deeds on the very disks that hold etcd's two copies
of the job. Desk::judge_submission (desk.cpp) then confirms it.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Lab(folder).start(range(4)).settle()
    fill_queue(lab)
    if fault:
        lab.kill([2])
        lab.settle()
    jobs = [lab.submit(gyre_job(folder)) for _ in range(40)]
    time.sleep(12 if fault else 2)
    lab.kill([0, 1], wipe=True)
    lab.start({0, 1, 2} - set(lab.running)).settle(100)
    if lost := forgotten(lab, jobs):
        return f"{len(lost)} of {len(jobs)} confirmed jobs are forgotten (healthy: {lab.healthy()}): {lab.status(lost[0])['reason']}"


judge(trial)

"""Row known-02. Jobs that `submit` confirmed are forgotten when the three disks of etcd are lost, long after the 10 s that the row allows.

Three of five nodes run etcd, in their data folders as always. Those three disks are emptied; the two other nodes are never harmed.
A job that has stored nothing yet has its deed on two nodes for good, and both may be etcd's. The cluster then says that there is no
such job. In the control only the folders DATA/etcd are removed, and no job is lost.

Promises: P144 (a job outlives all of etcd's disks), P27 (never forgotten).
Cause: Deeds::keepers and is_twice (src/control/coordinator/deeds.cpp) take any two disks, though the deed's purpose is to outlive
etcd's. Census::nodes[].etcd_room tells which those are.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    lab = Lab(folder).start(range(5)).settle()
    jobs = fill_queue(lab) + [lab.submit(gyre_job(folder)) for _ in range(40)]
    time.sleep(15 if fault else 0)
    lab.kill([0, 1, 2], wipe=fault)
    for node in range(3):
        shutil.rmtree(lab.data(node) / "etcd", ignore_errors=True)
    lab.start(range(3)).settle()
    if lost := forgotten(lab, jobs):
        return f"{len(lost)} of {len(jobs)} confirmed jobs are forgotten (healthy: {lab.healthy()}): {lab.status(lost[0])['reason']}"


judge(trial)

"""Row durable-54. After a move that gives etcd to nodes whose disks results have filled, a restarted member cannot rejoin.

Such a node keeps 128 MiB free, and a new member takes 122. `move` and the nodes say nothing of it. After one restart the member has
no vote, and all three have 5 MiB where the manual asks for 77. In the control the same nodes ran etcd before the move too.

Promises: P40, P140 (members rejoin, even on a disk that results have filled), P236, P254.
Cause: run_node (src/cli/cluster_commands.cpp) spares room for etcd only on nodes that are members already.
"""

import signal
import time

from store_lib import Lab, gyre_job, judge, need, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(3,) if fault else (0, 1, 2)).own_disks(range(3), 4000).start(range(4)).settle()
    time.sleep(3)
    for disk in lab.disks.values():
        disk.fill(but=(140 if fault else 300) * 2**20)  # 12 MiB above what each node keeps free
    big = lab.submit(gyre_job(folder, count=100000, end=4.0, every=0.01), "overcommit=true")
    need(until(lambda: "full" in lab.status(big)["reason"], 60, 1), "the disks did not fill")
    lab.move_to(list(range(4)), etcd=[0, 1, 2])

    def votes():
        return not any("etcd" in each for each in lab.status().get("warnings", ["etcd"]))

    time.sleep(8)
    need(until(votes, 30), "the new etcd did not form")
    lab.kill([1], number=signal.SIGTERM)
    time.sleep(3)
    lab.start([1])
    time.sleep(5)
    has_rejoined = until(votes, 25)
    faults = [each["etcd_fault"] for each in lab.status().get("nodes", []) if each["etcd_fault"]]
    lab.close()
    return None if has_rejoined else f"the member does not rejoin: {faults}"


judge(trial)

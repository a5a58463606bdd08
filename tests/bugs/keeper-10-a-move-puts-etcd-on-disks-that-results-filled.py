"""After a move that gives etcd to nodes whose disks 0.11.0 or another program has filled, the new etcd does not form.

Those disks have 128 MiB free, and a new member takes 122. In the control they have 300, and the same nodes ran etcd before the move too.

Promises: P40, P140 (members rejoin, even on a disk that results have filled), P236, P254.
Cause: a node can spare only room that is still free, and `move` without `--data` sees no disk.
"""

import signal
import time

from store_lib import Lab, judge, need, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(3,) if fault else (0, 1, 2)).own_disks(range(3), 4000).start(range(4)).settle()
    time.sleep(3)
    for disk in lab.disks.values():
        disk.fill(but=(128 if fault else 300) * 2**20)  # as 0.11.0 left them
    lab.move_to(list(range(4)), etcd=[0, 1, 2])

    def votes():
        return not any("etcd" in each for each in lab.status().get("warnings", ["etcd"]))

    time.sleep(8)
    if not until(votes, 30):
        lab.close()
        return "the new etcd did not form"
    lab.kill([1], number=signal.SIGTERM)
    time.sleep(3)
    lab.start([1])
    time.sleep(5)
    has_rejoined = until(votes, 25)
    faults = [each["etcd_fault"] for each in lab.status().get("nodes", []) if each["etcd_fault"]]
    lab.close()
    return None if has_rejoined else f"the member does not rejoin: {faults}"


judge(trial)

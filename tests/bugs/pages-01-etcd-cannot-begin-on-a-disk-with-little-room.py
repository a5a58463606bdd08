"""After a move that gives etcd to nodes whose disks have 100 MiB free, the cluster takes no job. In the control they have 300.

Promises: P40, P140 (members rejoin, even on a disk that results have filled), P143, P254.
Cause: etcd's log begins with two files of 61 MiB, and results may not be thrown away to make room for them.
"""

import shutil

from store_lib import Lab, brief, gyre_job, judge, need, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(3,)).own_disks(range(3), 4000).start(range(5)).settle()
    job = gyre_job(folder)
    lab.kill()
    for disk in lab.disks.values():
        disk.fill(but=(100 if fault else 300) * 2**20)
    moved = lab.call("move", "--etcd", ",".join(map(lab.address, range(3))), "--nodes", 5)
    need(moved.returncode == 0, f"move: {brief(moved)}")
    lab.start(range(5))
    until(lambda: lab.call("submit", job).returncode == 0, 45, 1)
    last = lab.call("submit", job)
    has_filled = any(shutil.disk_usage(disk.path).free < 2**20 for disk in lab.disks.values())
    lab.close()
    need(last.returncode == 0 or has_filled, f"etcd had room, and yet submit gave {brief(last)}")
    return f"etcd has filled its disks, and submit gives {brief(last)}" if last.returncode else None


judge(trial)

"""After a move that gives etcd to nodes whose disks have 100 MiB free, the new etcd does not form. In the control they have 300.

Promises: P40, P140 (members rejoin, even on a disk that results have filled), P143, P254.
Cause: etcd's log begins with two files of 61 MiB, and results may not be thrown away to make room for them.
"""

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
    has_formed = until(lambda: lab.call("submit", job).returncode == 0, 45, 1)
    said = [line for line in lab.log(0).splitlines() if "etcd" in line and ("room" in line or "space" in line)]
    lab.close()
    need(has_formed or said, "etcd did not form, but not for want of room")
    return None if has_formed else f"the new etcd does not form: {said[-1]}"


judge(trial)

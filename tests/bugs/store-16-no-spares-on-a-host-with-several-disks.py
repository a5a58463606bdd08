"""On a machine with several nodes, each with a disk of its own, no spare copy is made though every disk is three quarters empty.

With n such nodes, spares stop when the disks are 1/(n+1) full. In the control each node is a host of its own, with the same disks.

Promises: P223 (a spare third copy "until disks are half full"), P32.
Cause: Copies::add_spares (src/control/coordinator/copies.cpp) compares one disk's free bytes with what the whole host holds.
DiskHealth::volume tells which nodes share a file system, but only room_for() uses it.
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([0], 700).own_disks(range(1, 7), 100)
    lab.start(range(7), *(["--host", "big"] if fault else [])).settle()
    time.sleep(3)
    lab.disks[0].fill(but=240 * 2**20)  # so that, beside etcd's room, it has as much as the others
    job = lab.finish(file_job(folder, "count = 250000"), "overcommit=true")
    size = lab.status(job)["stored_bytes"]
    copies = lambda: sum(map(lab.stored, range(7))) / size
    until(lambda: copies() > 2.7, 40, 1)
    fullest = max(1 - (room := os.statvfs(lab.disks[node].path)).f_bavail / room.f_blocks for node in range(1, 7))
    say(f"{copies():.2f} copies; the fullest of six disks is {fullest:.0%} full")
    if copies() < 2.7 and fullest < 0.4:
        return f"40 s after done the job has {copies():.2f} copies, though six disks are at most {fullest:.0%} full"


judge(trial)

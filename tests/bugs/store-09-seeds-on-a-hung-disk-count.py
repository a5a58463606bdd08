"""Seeds on a disk that has hung go on counting, so the cluster is called healthy while an unfinished job's seeds lack copies.

A job with copies = 3 is in its first leg on three nodes. One disk hangs. Long after its node has said so, nothing warns of the seeds.
In the control the node is killed instead, and `status` says that some seeds have too few copies.

Promises: P212 (0 if "an unfinished job's seeds lack copies"), P218 (a disk that is silent for a minute stops counting).
Cause: SeedFiles::spread (src/control/coordinator/seed_files.cpp) works out `fewest` from living(), which takes in copies that are
not synced, and not from counted().
"""

import sys

sys.dont_write_bytecode = True
from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([2]).start([0]).settle().start([1, 2]).settle()
    other = lab.finish(gyre_job(folder))
    job = lab.submit(seeded_job(folder, end=100000.0), "copies=3", *NEVER_STORES)
    need(until(lab.healthy, 10), "the cluster is not healthy to begin with")
    if fault:
        lab.disks[2].freeze()
        lab.call("delete", other)  # so that the node has something to write
        need(until(lambda: "has not answered" in lab.call("status").stdout, 90, 1), "the disk was not found to hang")
    else:
        lab.kill([2])
    time.sleep(5)
    say(lab.call("status").stdout)
    if lab.stays_healthy(10):
        return "the cluster is healthy, though a job that asks for three copies has its seeds on two working disks"


judge(trial)

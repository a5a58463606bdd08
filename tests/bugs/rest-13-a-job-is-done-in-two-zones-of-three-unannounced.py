"""A job with `copies = 3` is done in two zones while a third is alive with a full disk. Its status does not say so, and the cluster is healthy.

In the control the third zone's disk has room.

Promises: P172, P175, P211.
Cause: a zone with no working disk counts as dead (P184), and neither the job's reason nor health tells of that. Not traced in the code.
"""

import time

from store_lib import Lab, gyre_job, judge, need, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).own_disks([3])
    for node, zone in enumerate("aabc"):
        lab.start([node], "--zone", zone)
    lab.settle()
    need(until(lab.healthy, 30), "the cluster is not healthy")
    if fault:
        lab.disks[3].fill(but=2 * 2**20)
        time.sleep(5)
    job = lab.finish(gyre_job(folder), "copies=3")
    time.sleep(8)
    reason, status = lab.status(job)["reason"], lab.status()
    if not lab.files(3, job, "chunks") and (status["healthy"] or not reason):
        return f"no chunk is in the third zone; the job's reason is {reason!r}, and healthy is {status['healthy']}: {status['warnings']}"


judge(trial)

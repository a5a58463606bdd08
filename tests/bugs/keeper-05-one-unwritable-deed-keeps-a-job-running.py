"""If one deed file cannot be appended to, a job on two nodes stays `running` for ever, with no reason, in a healthy cluster.

Writes to one node's JOB.job fail, as on a bad last sector. The rest of that disk works: all the job's chunks are stored twice, and
later jobs get done. The control has no fault.

Promises: P153, P47, P208 (a job that cannot go on says why), P211.
Cause: Papers::write (src/store/papers.cpp) only ever appends to the same file. The failure marks the disk for a second, until
Log::probe clears it, and Supervisor::reconcile_open has no reason for a job that waits in Deeds::spread_ending.
"""

import time

from ops_lib import slow_job
from store_lib import Lab, gyre_job, judge, need


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start([0, 1]).settle()
    file, gate = slow_job(folder)
    job = lab.submit(file)
    if fault:
        lab.inject(1, "write", "error=EIO", need(lab.files(1, job, "job"), "no deed"))
    gate.touch()
    if lab.call("wait", job, "--timeout", 70).returncode == 0:
        return None
    lab.finish(gyre_job(folder), seconds=30)
    silent = 0
    for _ in range(10):
        told = lab.status(job)
        silent += told["state"] == "running" and not told["reason"] and lab.healthy()
        time.sleep(1)
    if silent > 5:
        return f"after 80 s the job, with share_done {told['share_done']}, is running with no reason in a healthy cluster ({silent} of 10 looks)"


judge(trial)

"""With etcd down and every node up, `read` of an unfinished job prints its prefixes and exits 1. In the control etcd is up.

Promise: P31 (results can be read while etcd is down).
Cause: by P30 exit 0 needs to know that the job is not done, and only etcd can tell (custody-06).
"""

import signal

from lead_lib import Up, await_first_leg, brief, gated_job, judge, need, say


def trial(folder, fault):
    cluster = Up(folder).up(3)
    job = cluster.submit(gated_job(folder)[0])
    await_first_leg(cluster, job)
    if fault:
        cluster.signal("etcd", range(3), signal.SIGKILL)
    read = cluster.call("read", job)
    say("read:", len(read.stdout.splitlines()), "lines,", brief(read))
    need(read.returncode in (0, 1) and len(read.stdout.splitlines()) > 1, "no prefixes were printed")
    if read.returncode:
        return f"read printed the prefixes, and then: {brief(read)}"


judge(trial)

"""Beside many old jobs, a node that joins with a slow disk makes `submit` or `cancel` fail, though three sound nodes could take the job.

Three nodes have up to 1,500 done jobs. A fourth joins, whose syncs take 0.1 s. The controls are a `submit` before it joins,
and one after it is killed.

Promises: P19 (a node may be ten times slower), P15 (the others do not wait), P21 (nodes may join).

Cause: the newcomer is a witness of every old job (Deeds::witnesses, src/control/coordinator/deeds.cpp), and syncs one note at
a time. Deeds::spread sends 32 jobs a pulse, always from the oldest on, and sends again whatever is not yet filed. So the
notes and their repeats use up every pulse, and a new job's deed goes to nobody. The fix of tally-03 limits only the repeats
to disks that have a fault.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from store_lib import NEVER_STORES, Lab, brief, gyre_job, must, need, run, say, strace, until

JOBS, FILLING_SECONDS_MAX = 1500, 70


def story(folder):
    folder /= "memory"
    must(f"mkdir {folder} && mount -t tmpfs -o mode=700 none {folder}")
    lab = Lab(folder, etcd=(0,)).in_order(range(3))
    path, old, end = gyre_job(folder, count=1, end=0.1), [], time.time() + FILLING_SECONDS_MAX
    long = gyre_job(folder, "long", count=1, end=100000.0)  # one that ends has its deed sent out of turn

    def fill(_):
        while len(old) < JOBS and time.time() < end:
            old.append(lab.call("submit", path).stdout.strip())

    def is_taken(when):
        result = lab.call("submit", long, *[f"--set={each}" for each in NEVER_STORES])
        say(when, brief(result))
        if result.returncode == 0:
            result = lab.call("cancel", result.stdout.strip())
            say("and its `cancel`:", brief(result))
        return result.returncode == 0

    list(ThreadPoolExecutor(16).map(fill, range(16)))
    say(len(old), "old jobs")
    need(until(lambda: all(job["state"] == "done" for job in lab.status()["jobs"]), 120, 1), "they did not finish")
    need(is_taken("control, before it joins:"), "the control failed")
    lab.start_under(3, [*strace("fsync,fdatasync", "delay_enter=100000"), "--seccomp-bpf"]).settle()
    failed = sum(not is_taken("with the slow newcomer:") for _ in range(2))
    lab.kill([3])
    time.sleep(3)
    need(is_taken("control, once it is killed:"), "the control failed")
    if failed:
        return f"beside {len(old)} old jobs and a newcomer with a slow disk, {failed} of 2 jobs could not be submitted and cancelled"
    need(len(old) >= 1400, "too few old jobs could be made in time")


run(story)

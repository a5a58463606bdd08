"""In a cluster with some thousands of old jobs, one dead disk under a living node makes `submit` fail, again and again.

Three nodes have up to 3,500 old jobs. The XFS of node 2, which runs no etcd, dies. Each `submit` of a long job then exits 1 after 12 s,
with "the job is not yet on two nodes' disks", though two sound disks have room. 2,268 old jobs were enough.
A dead ext4, which can still be listed, did not show it in one run.
The controls use the same cluster, as it takes long to fill: `submit` works before the fault, and again once that node is killed.

Promises: P34 and P138 (a dead disk is passed over, and soon counts for nothing), P15 (the others do not wait).

Cause: Deeds::keepers (src/control/coordinator/deeds.cpp) keeps a node whose disk is useless, and its deeds are all doubted, so
Deeds::send sends it every old job's deed for ever. Deeds::spread serves 32 jobs a pulse, always from the oldest on
(Coordinator::reconcile), so those retries use up every pulse, and the newest jobs get no turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lead_lib import NEVER_STORES, Lab, brief, gyre_job, must, must_do, need, run, say, until

JOBS, FILLING_SECONDS_MAX = 3500, 140


def story(folder):
    folder /= "memory"
    must(f"mkdir {folder} && mount -t tmpfs -o mode=700 none {folder}")
    lab = Lab(folder, etcd=(0,)).own_disks([2], kind="xfs").in_order(range(3))
    path, old = gyre_job(folder, count=1, end=100000.0), []
    end = time.time() + FILLING_SECONDS_MAX

    def submit(*sets):
        return lab.call("submit", path, *[f"--set={each}" for each in (*NEVER_STORES, *sets)])

    def fill(_):
        while len(old) < JOBS and time.time() < end:
            job = submit("copies=3").stdout.strip()
            if job and lab.call("cancel", job).returncode == 0:
                old.append(job)

    def probe(when):
        result = submit()
        say(when, brief(result))
        if result.returncode == 0:
            lab.call("cancel", result.stdout.strip())
        return result

    list(ThreadPoolExecutor(32).map(fill, range(32)))
    say(len(old), "old jobs")
    need(until(lab.healthy, 15, 1), "the cluster is not healthy")
    must_do(probe("control, before the fault:"))
    lab.disks[2].die()
    need(until(lambda: "store: its disk is failing" in lab.log(2), 15), "the disk was not found dead")
    time.sleep(10)
    failed = [result for result in (probe("with the dead disk:") for _ in range(3)) if result.returncode != 0]
    lab.kill([2])
    time.sleep(3)
    must_do(probe("control, with its node killed:"))
    if failed:
        return f"beside {len(old)} old jobs and one dead disk, {len(failed)} of 3 submissions failed"
    need(len(old) >= 2200, "too few old jobs could be made in time")


run(story)

"""Row promises-01 (rest). Under `up`, a job with a small seed file pauses for good once the nodes' data folders are emptied.

All three members of etcd are intact, and the job is still listed. In the control the job draws its seeds, and finishes after the same
loss. 0.8.0 finishes both, so this is a regression.

Promises: P27 (a submitted job is durable), P12, P153 (a paused job resumes by itself).
Cause: etcd_nodes (src/control/coordinator/seed_files.cpp) gives seeds the durability of etcd only where nodes run its members.
Under `up` none does, and nothing else keeps seeds in etcd or beside it, however few they are.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *


def trial(folder, fault):
    cluster = Up(folder).up(2)
    queue = fill_queue(cluster)
    path = seeded_job(folder, rows=100) if fault else gyre_job(folder)
    job = cluster.submit(path)
    cluster.down()
    for node in range(2):
        shutil.rmtree(cluster.data(node))
    cancel_all(cluster.up(2), queue)
    if cluster.call("wait", job, "--timeout", 25).returncode != 0:
        return f"etcd is intact, and the job is {cluster.state(job)}: {cluster.status(job)['reason']}"
    need(cluster.call("read", job).stdout == reference(path), "the records are not the reference's")


judge(trial)

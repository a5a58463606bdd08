"""A copy of `up`'s folder that is made of hard links while it runs hears of later deletions. Plain `up` on it erases those jobs.

The job is deleted in the original once the copy is complete. In the control the cluster is down while it is linked, as cluster.md asks.

Promises: P243 (a copied cluster folder loses no data), P186.
Cause: etcd writes in place, and unshare_data (src/deploy/etcd/data_folder.cpp) gives it files of its own only as it starts (steward-01).
"""

import time

from lead_lib import Up, brief, gyre_job, judge, must, must_do


def trial(folder, fault):
    original, copy = Up(folder / "original").up(3), Up(folder / "copy")
    job = original.finish(gyre_job(folder))
    records = must_do(original.call("read", job)).stdout
    if not fault:
        original.down()
    must(f"cp -al {folder}/original {folder}/copy")
    must_do(original.up(3).call("delete", job))
    original.down()
    copy.up(3)
    time.sleep(4)
    read = copy.call("read", job)
    if read.stdout != records:
        return f"the copy has {sum(len(copy.files(node, job, 'chunks')) for node in range(3))} files of chunks; read: {brief(read)}"


judge(trial)

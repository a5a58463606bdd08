"""Another program fills the disk of a cluster from `up`, and members of etcd die. Jobs need room and another `up`. Nothing is lost.

In the control the program leaves 300 MiB free.
That is fixed. What is left shows once the log has grown by two files, which large requests to etcd bring about in place of many jobs.

Promises: P14, P143.
Cause: etcd ends when its database or its log cannot grow.
"""

import os
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from lead_lib import *

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from members import Etcd


def trial(folder, fault):
    disk = folder / "disk"
    disk.mkdir()
    must(f"mount -t tmpfs -o size=900m,mode=755 tmpfs {disk}")
    cluster, job = Up(disk).up(3), gyre_job(folder)
    etcd = Etcd(cluster.file)
    members = [cluster.pid("etcd", each) for each in range(3)]
    jobs = [cluster.submit(job) for _ in range(3)]
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (4 if fault else 300) * 2**20)
    for each in jobs * 3:
        if fault:
            sh(f"cat /dev/zero >>{disk}/filler")
        cluster.call("cancel", each)
        cluster.call("submit", job)
        time.sleep(1)
        if dead := [pid for pid in members if not Path(f"/proc/{pid}/exe").exists()]:
            return f"{len(dead)} of three members of etcd have died"
    for written in range(130 if fault else 10):
        until(lambda: etcd.call(0, "/v3/kv/deleterange", {"key": "A" * 1_400_000}), 5)
        if dead := [pid for pid in members if not Path(f"/proc/{pid}/exe").exists()]:
            return f"{len(dead)} of three members of etcd have died, after {written} MB of log"


judge(trial)

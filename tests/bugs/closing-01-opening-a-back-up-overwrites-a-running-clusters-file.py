"""`move --backup` of FILE overwrites FILE.before while the original runs with that file. No file has its keys any more.

A move is given a wrong address, and is made again from FILE.before, which thereby becomes the cluster's file. While the cluster runs,
a back-up is opened with FILE, which the cluster no longer uses. That exits 0. The cluster can no longer be reached, and a node that
restarts exits 2. In the control the back-up is opened with a copy of FILE under another name.

Promises: docs/moving.md: a back-up's cluster "may still be running. The two clusters are then independent"; and `move` exits 1 "if the
cluster runs on a `FILE.before` that was moved since".
Cause: move_cluster (src/deploy/move.cpp) checks that FILE.before's cluster is stopped only if it has another opening, or without --backup.
"""

import shutil
from pathlib import Path

from eighteenth_lib import NEW, OLD, copy_files
from lead_lib import Lab, brief, file_job, judge, must_do, need, say, time, tw, until


def trial(folder, fault):
    lab = Lab(folder / "live")
    job = lab.start(OLD).settle().finish(file_job(folder))
    whole = must_do(lab.call("read", job)).stdout
    lab.kill()
    (backup := folder / "backup").mkdir(mode=0o700)
    for node in OLD:
        copy_files(lab.data(node), backup / f"n{node}")
    must_do(lab.call("move", "--nodes", 3, "--etcd", lab.address(6)))
    first, before = lab.file, Path(f"{lab.file}.before")
    lab.file = before
    must_do(lab.call("move", "--nodes", 3, "--etcd", lab.address(OLD[0])))
    lab.start(OLD).settle()
    need(until(lambda: lab.call("read", job).stdout == whole, 30), "the job is not served")

    text, spare = before.read_text(), first if fault else shutil.copy(first, folder / "backup.toml")
    opened = tw("move", "--cluster", spare, "--backup", "--data", backup, "--nodes", 3, "--etcd", lab.address(NEW[0]))
    say("move:", brief(opened))
    if before.read_text() == text:
        return None
    for lab.file in sorted(first.parent.glob(f"{first.name}*")):
        say(lab.file.name, "status:", brief(status := lab.call("status")))
        if status.returncode == 0:
            return None
    lab.file = before
    lab.kill([OLD[2]])
    lab.start([OLD[2]])
    time.sleep(3)
    return f"the running cluster's only file is overwritten; a node that restarts exits {lab.running[OLD[2]].poll()}"


judge(trial)

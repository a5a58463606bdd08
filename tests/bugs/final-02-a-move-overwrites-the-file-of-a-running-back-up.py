"""A move overwrites FILE.before while a cluster runs with it, if that cluster was opened from a back-up. No file has its keys any more.

A back-up is opened with a wrong address, and again from FILE.before, which thereby becomes the cluster's file. While the cluster runs,
FILE is moved. That exits 0. The cluster can no longer be reached, and a node that restarts exits 2. In the control the first two moves
lack --backup, and the third exits 1.

Promises: P186, and docs/moving.md: if the cluster is still running, "`move` exits 1".
Cause: successor_of (src/deploy/move.cpp) passes over a FILE.before with another opening, and move_cluster then writes over it.
"""

from pathlib import Path

from eighteenth_lib import NEW, OLD, copy_files
from lead_lib import Lab, brief, file_job, judge, must_do, need, say, time, until


class Copied(Lab):
    def data(self, node):
        return super().data(node) if node in OLD else self.folder.parent / "backup" / str(node - NEW[0])


def trial(folder, fault):
    lab = Copied(folder / "live")
    job = lab.start(OLD).settle().finish(file_job(folder))
    whole = must_do(lab.call("read", job)).stdout
    lab.kill()
    (backup := folder / "backup").mkdir(mode=0o700)
    for node in OLD:
        copy_files(lab.data(node), backup / f"n{node}")
    move = ["move", "--data", backup, "--nodes", 3, *(["--backup"] if fault else [])]
    must_do(lab.call(*move, "--etcd", lab.address(6)))
    first, before = lab.file, Path(f"{lab.file}.before")
    lab.file = before
    must_do(lab.call(*move, "--etcd", lab.address(NEW[0])))
    lab.start(NEW).settle()
    need(until(lambda: lab.call("read", job).stdout == whole, 30), "the job is not served")

    text, lab.file = before.read_text(), first
    say("move:", brief(lab.call("move", "--etcd", lab.address(7), "--nodes", 3)))
    if before.read_text() == text:
        return None
    for lab.file in sorted(first.parent.glob(f"{first.name}*")):
        say(lab.file.name, "status:", brief(status := lab.call("status")))
        if status.returncode == 0:
            return None
    lab.file = before
    lab.kill([NEW[2]])
    lab.start([NEW[2]])
    time.sleep(3)
    return f"the running cluster's only file is overwritten; a node that restarts exits {lab.running[NEW[2]].poll()}"


judge(trial)

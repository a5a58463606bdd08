"""After a move from FILE.before, a move from FILE overwrites the only file that has the running cluster's keys, and exits 0.

A move is given a wrong address, and is made again from FILE.before, which thereby becomes the cluster's file. The cluster runs.
A later `move` of FILE exits 0 all the same, and replaces FILE.before. No file reaches the nodes any more. Once they have been
stopped, they refuse the new file too. In the control the second move is made from FILE: the third exits 1, and changes nothing.

Promises: docs/moving.md (`move` exits 1 if the cluster is still running), P186 (unfinished jobs go on).
Cause: successor_of (src/deploy/move.cpp) looks for a later file only under shorter names, and move_cluster writes over
FILE.before without a look at it. The new file gets the number of the move that has marked the folders.
"""

import time
from pathlib import Path

from lead_lib import Lab, brief, gyre_job, judge, must_do, say, tw


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(gyre_job(folder))
    lab.kill()
    file = lab.file

    def move(which, node):
        return tw("move", "--cluster", which, "--etcd", lab.address(node), "--nodes", 3)

    must_do(move(file, 9))
    lab.file = Path(f"{file}.before") if fault else file
    must_do(move(lab.file, 1))
    lab.start(range(3)).settle()
    must_do(lab.call("wait", job, "--timeout", 30))

    moved = move(file, 2)
    say("move:", brief(moved))
    if moved.returncode != 0:
        return None if lab.state(job) == "done" else "move was refused, and the cluster is out of reach"
    reaching = [each.name for each in folder.glob("cluster.toml*") if tw("status", "--cluster", each).returncode == 0]
    lab.kill()
    lab.file = file
    lab.start(range(3))
    time.sleep(8)
    ends = [node.poll() for node in lab.running.values()]
    return f"move exited 0 while the cluster ran; files that still reached it: {reaching}; the nodes' exits with the new one: {ends}"


judge(trial)

"""`move` of this version exits 0 while all nodes of 0.11.0 are running, and replaces their cluster file. A second `move` replaces FILE.before too,
so that neither file has the running cluster's keys. The control runs nodes of this version, and `move` exits 1.
TIDEWRIGHT_0_11_0 must name the program of 0.11.0.

Promise: P248 (`move` exits 1 if the cluster is still running).
Cause: src/deploy/move.cpp, check_stopped counts only answers. A node of another version shows the cluster's keys, and then hangs up.
"""

from ops_lib import BINARY, Cluster, brief, need, older, run, say


def moves(folder, binary):
    cluster = Cluster(folder, binary=binary).start(range(3)).settle()
    cluster.binary = BINARY
    moved = cluster.try_move(range(3))
    say(folder.name, brief(moved))
    cluster.kill()
    return moved.returncode == 0


def story(folder):
    need(not moves(folder / "same", BINARY), "the control failed")
    if moves(folder / "older", older("TIDEWRIGHT_0_11_0")):
        return "`move` exited 0 and replaced the file of a running cluster"


run(story)

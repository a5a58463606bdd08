"""One unreadable deed, of which two sound copies lie beside it, makes every `move --data` fail, and the old cluster file is spoilt too.

Nodes outlast that bad sector. `move` exits 1 at each try, so under Slurm no later allocation can go on, and no back-up with it can
be opened. If the file is `deleted.jobs`, the folders are already marked, and nodes then refuse the old cluster file too. The control
has the fault on a file of chunks.

Promises: P33, P145, P186, P255.
Cause: check_owner, spread_burials and spread_deed (src/store/regroup.cpp) give up at the first failed read, where Papers salvages.
"""

import subprocess
import time

from ops_lib import BINARY, Cluster, gyre_job, need, run, say
from store_lib import strace


def attempt(folder, pattern):
    cluster = Cluster(folder, etcd=(0,)).start(range(3)).settle()
    job = cluster.finish(gyre_job(folder), "copies=3")
    cluster.must("delete", cluster.finish(gyre_job(folder)))
    records = need(cluster.records(job), "read")
    time.sleep(1)
    cluster.stop()
    bad = strace("read,pread64", "error=EIO", need(list(cluster.data(1).glob(pattern)), "no such file"))
    moved = subprocess.run(
        [
            *bad,
            BINARY,
            "move",
            "--cluster",
            cluster.file,
            "--etcd",
            cluster.address(0),
            "--nodes",
            "3",
            "--data",
            cluster.root,
        ],
        capture_output=True,
        text=True,
    )
    cluster.start(range(3))
    time.sleep(4)
    exits, is_read = [each.poll() for each in cluster.running.values()], cluster.records(job) == records
    say(pattern, f"move: exit {moved.returncode} {moved.stderr.strip()} | nodes' exits: {exits} | read: {is_read}")
    cluster.kill()
    return (
        None
        if moved.returncode == 0 and is_read
        else f"{pattern}: move exits {moved.returncode}, and the nodes' exits are then {exits}"
    )


def story(folder):
    Cluster.data = lambda self, node: self.root / str(node)
    need(not attempt(folder / "control", "*.chunks"), "the control failed")
    return "; ".join(filter(None, [attempt(folder / "deed", "*.job"), attempt(folder / "notes", "deleted.jobs")]))


run(story)

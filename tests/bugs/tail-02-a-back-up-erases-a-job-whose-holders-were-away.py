"""Opening a back-up erases a job that it holds whole, if its holders were copied before its deletion, and were down during it.

The job is done before the copying begins. The folders of all nodes that have any file of it are copied, and those nodes go down.
The job is deleted, and the other folders are copied. `move --backup` says nothing of the job, and the nodes then remove its last
copies. In the control the holders stay up.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one deleted once its files were copied).
Cause: since the fix of second-01, keep_done_jobs (src/store/regroup.cpp) gives no say to a folder whose disk is not on the
deletion's roll. Such a folder is the same whether it was copied before the deletion or after.
"""

import shutil
import signal
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def copy(cluster, nodes, to):
    for node in nodes:
        to.data(node).mkdir(mode=0o700)
        for path in cluster.data(node).iterdir():
            if path.is_file():
                shutil.copy2(path, to.data(node))


def attempt(folder, are_down):
    live = Cluster(folder / "live", etcd=(0,)).start(range(3)).settle()
    live.running[0].send_signal(signal.SIGSTOP)  # its member of etcd goes on
    need(until(lambda: live.ready() == 2, 30), "node 0 is not absent")
    job = live.finish(gyre_job(folder))
    records = need(live.records(job), "read")
    backup = Cluster(folder / "backup", copy_of=live.file)
    copy(live, [1, 2], backup)
    if are_down:
        live.kill([1, 2])
    live.running[0].send_signal(signal.SIGCONT)
    live.start([3]).settle()
    live.must("delete", job)
    need(until(lambda: not list(live.root.glob(f"[03]/{job}*")), 20), "the job's files stay")
    time.sleep(2)
    live.kill()
    copy(live, [0, 3], backup)
    had = need(len(list(backup.root.glob(f"*/{job}*.chunks"))), "the back-up has no chunks")
    backup.move(range(10, 14), "--backup", data=True, members=1).start(range(10, 14)).settle()
    is_whole = until(lambda: backup.records(job) == records, 15, 1)
    left = len(list(backup.root.glob(f"*/{job}*.chunks")))
    found = f"the back-up had {had} files of the job's chunks, and has {left} once opened; status: {brief(backup.call('status', job))}"
    say("the holders were down:" if are_down else "control:", found)
    backup.kill()
    return None if is_whole else found


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)

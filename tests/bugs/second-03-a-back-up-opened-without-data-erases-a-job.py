"""`move --backup` without `--data` is accepted, and the nodes then erase a job that the back-up holds whole.

Two of three folders are copied, the done job is deleted, and the third is copied. The copies are opened where they lie, as the
refusal of folders on other mounts advises. In the control the job is deleted just after the third folder was copied.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one that is deleted later).
Cause: move_cluster (src/deploy/move.cpp) reaches keep_done_jobs only with `--data`, and neither refuses nor warns without it.
"""

import shutil
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def copy(cluster, node, to):
    to.data(node).mkdir(mode=0o700)
    for path in cluster.data(node).iterdir():
        if path.is_file():
            shutil.copy2(path, to.data(node))


def attempt(folder, during):
    live = Cluster(folder / "live", etcd=(0,)).start(range(3)).settle()
    job = live.finish(gyre_job(folder), "copies=3")
    records = need(live.records(job), "read")
    backup = Cluster(folder / "backup", copy_of=live.file)
    for node in range(2 if during else 3):
        copy(live, node, backup)
    live.must("delete", job)
    if during:
        time.sleep(1)
        copy(live, 2, backup)
    had = need(len(list(backup.root.glob(f"*/{job}*.chunks"))), "the back-up has no chunks")
    backup.folders = {10 + n: backup.data(n) for n in range(3)}
    backup.move(range(10, 13), "--backup", data=False, members=1).start(range(10, 13)).settle()
    is_whole = until(lambda: backup.records(job) == records, 15, 1)
    left = len(list(backup.root.glob(f"*/{job}*.chunks")))
    told = brief(backup.call("read", job))
    say(
        "deleted during the copying:" if during else "control:",
        f"{had} files of chunks, {left} once opened; read: {told}",
    )
    live.kill()
    backup.kill()
    return (
        None
        if is_whole
        else f"the back-up had {had} files of the job's chunks, and has {left} once opened; read: {told}"
    )


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)

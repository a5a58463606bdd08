"""A job that was deleted before a back-up began is back once that is opened, if one node was down at the time.

One of four nodes is down. `delete` exits 0, and the three others note it and free their disks. Later all four folders are
copied, and opened with `move --backup --data`. That strikes the deletion from all three notes, and the job is listed, traced
again and served. In the control the node goes down just after the deletion.

Promises: P45, P144, P196 (a job stays deleted while any node's note survives), P252 (an old folder is told of every deletion).
Cause: keep_done_jobs (src/store/regroup.cpp) takes one stale deed and one file of chunks for a deletion during the copying.
"""

import shutil
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def attempt(folder, is_down):
    live = Cluster(folder / "live", etcd=(0,)).start(range(4)).settle()
    job = live.finish(gyre_job(folder))
    time.sleep(1)
    holder = need([node for node in (1, 2, 3) if list(live.data(node).glob(f"{job}*.chunks"))], "no holder")[-1]
    if is_down:
        live.kill([holder])
    live.must("delete", job)
    time.sleep(2)
    need(live.call("status", job).returncode == 2, "the job is not deleted")
    live.kill()
    backup = Cluster(folder / "backup", copy_of=live.file)
    for node in range(4):
        backup.data(node).mkdir(mode=0o700)
        for path in live.data(node).iterdir():
            if path.is_file():
                shutil.copy2(path, backup.data(node))
    backup.move(range(10, 14), "--backup", data=True, members=1).start(range(10, 14)).settle()
    is_read = bool(until(lambda: backup.records(job, 20), 8, 1))
    told = backup.call("status", job)
    say("a node was down:" if is_down else "control:", f"read: {is_read};", backup.health(), brief(told))
    backup.kill()
    return None if told.returncode == 2 else f"the deleted job is back; read serves it: {is_read}"


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)

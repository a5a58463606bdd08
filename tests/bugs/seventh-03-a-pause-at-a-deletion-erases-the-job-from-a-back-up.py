"""A job that is deleted after its files were copied is erased from the back-up, if the copied node pauses at that moment.

The job has three copies, so the first folder that is copied has all of it. Its node is paused while the job is deleted, and wakes
after eight seconds. It notes the deletion, the cluster is healthy again, and the other folders are copied. Opened with
`move --backup`, the back-up has no such job, and its nodes remove the job's files. Nothing says so. In the control nothing pauses.

Promises: P186, P253. docs/moving.md now excepts this case, but a promise is never withdrawn.
Cause: keep_done_jobs (src/store/regroup.cpp) gives no say to a disk that is not in the deletion's roll, though its node has since
come back and noted the deletion. Where it cannot tell, it chooses to erase.
"""

import shutil
import signal
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, send, until


def attempt(folder, pauses):
    live = Cluster(folder / "live", etcd=(0,)).start([0]).settle().start([1, 2]).settle()
    job = live.finish(gyre_job(folder), "copies=3")
    whole = need(live.await_health().records(job), "read")
    backup = Cluster(folder / "backup", copy_of=live.file)

    def copy(node):
        backup.data(node).mkdir(mode=0o700)
        for path in live.data(node).iterdir():
            if path.is_file():
                shutil.copy2(path, backup.data(node))

    copy(2)
    if pauses:
        send(live.pids(2), signal.SIGSTOP)
    live.must("delete", job)
    time.sleep(8)
    send(live.pids(2), signal.SIGCONT)
    need(until(lambda: not list(live.data(2).glob(f"{job}*")), 20), "the node did not note the deletion")
    live.await_health()
    copy(1)
    copy(0)
    live.kill()
    backup.move(range(10, 13), "--backup", data=True, members=1).start(range(10, 13)).settle()
    is_whole = until(lambda: backup.records(job, 20) == whole, 10, 1)
    left = len(list(backup.root.glob(f"*/{job}*.chunks")))
    say(
        "paused:" if pauses else "control:",
        f"whole: {is_whole}; files of chunks left: {left};",
        brief(backup.call("status", job)),
    )
    backup.kill()
    return (
        None
        if is_whole
        else f"a job that was done and copied is not in the back-up, which has {left} of its files of chunks left"
    )


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)

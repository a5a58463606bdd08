"""A job that is deleted after its files were copied is erased from the back-up, if the copied nodes stop just afterwards.

Two of three folders have been copied, and so every chunk and a deed. The job is deleted while all three nodes are present, and all
note it. The two nodes are then stopped, and the third folder is copied. Opened with `move --backup`, the back-up has no such
job, and its nodes remove the job's files. In the control the two are stopped seven seconds later.

Promises: P186, P253; docs/moving.md excepts only a node that "was away at the deletion".
Cause: Papers::set_roll (src/store/papers.cpp) writes a new roll for 5 s after a deletion, and rolls_in keeps only the last.
So keep_done_jobs (src/store/regroup.cpp) gives no say to folders whose nodes did note the deletion.
"""

import shutil
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def attempt(folder, stopped_after):
    live = Cluster(folder / "live", etcd=(0,)).start([0]).settle().start([1, 2]).settle()
    job = live.finish(gyre_job(folder))
    whole = need(live.await_health().records(job), "read")
    backup = Cluster(folder / "backup", copy_of=live.file)

    def copy(node):
        backup.data(node).mkdir(mode=0o700)
        for path in live.data(node).iterdir():
            if path.is_file():
                shutil.copy2(path, backup.data(node))

    copy(2)
    copy(1)
    live.must("delete", job)
    notes = [live.data(node) / "deleted.jobs" for node in range(3)]
    need(
        until(lambda: all(note.exists() and job in note.read_text() for note in notes), 2),
        "not every node noted the deletion",
    )
    time.sleep(stopped_after)
    live.stop([1, 2])
    time.sleep(6)
    copy(0)
    live.kill()
    backup.move(range(10, 13), "--backup", data=True, members=1).start(range(10, 13)).settle()
    is_whole = until(lambda: backup.records(job, 20) == whole, 10, 1)
    left = len(list(backup.root.glob(f"*/{job}*.chunks")))
    say(
        f"stopped after {stopped_after} s: whole: {is_whole}; files of chunks left: {left};",
        brief(backup.call("status", job)),
    )
    backup.kill()
    return (
        None
        if is_whole
        else f"a job that was done and copied is not in the back-up, which has {left} of its files of chunks left"
    )


def story(folder):
    need(not attempt(folder / "control", 7), "the control failed")
    return attempt(folder / "fault", 1)


run(story)

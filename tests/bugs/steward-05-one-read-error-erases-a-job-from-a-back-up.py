"""One file that `move --backup` cannot read just then makes it erase a job that the back-up holds whole.

The job is done before the copying begins, and is deleted once the first folder, which has all of it, has been copied. While the
back-up is opened, reads of one file give EIO: that folder's deed, or a later folder's `deleted.jobs`. `move` exits 0, in the second
case saying that it keeps the job, and the nodes then remove its last copy. The control has no read error. It needs strace.

Promises: P186, P253, P145. docs/moving.md: if a deed cannot be read and no other folder has it, `move` exits 1 and changes no file.
Cause: in src/store/regroup.cpp, check_papers excuses the unread deed of a deleted job, and keep_done_jobs takes it for one that is
not done. It also leaves the deletion in a note that it could not read, from which a node later spreads it.
"""

import shutil
import time

from ops_lib import BINARY, Cluster, brief, gyre_job, need, run, say, tw, until


def copy(cluster, nodes, to):
    for node in nodes:
        (to.root / str(node)).mkdir(mode=0o700)
        for path in cluster.data(node).iterdir():
            if path.is_file():
                shutil.copy2(path, to.root / str(node))


def attempt(backup, job, records, unreadable):
    nodes = range(10, 13)
    backup.folders = {node: backup.root / str(nth) for nth, node in enumerate(nodes)}
    files = lambda: len(list(backup.root.glob(f"*/{job}*.chunks")))
    had = need(files(), "the back-up has no chunks")
    move = ["move", "--backup", "--cluster", backup.file, "--data", backup.root, "--nodes", 3]
    move += ["--etcd", backup.address(10)]
    if unreadable:
        trace = backup.folder / "trace"
        fault = ["-f", "-o", trace, "-P", backup.root / unreadable, "-e", "inject=read,pread64:error=EIO"]
        moved = tw(*fault, BINARY, *move, binary=need(shutil.which("strace"), "this needs strace"))
        need("INJECTED" in trace.read_text(), "no read failed")
    if not unreadable or moved.returncode == 1:
        moved = tw(*move)
    need(moved.returncode == 0, f"move: {brief(moved)}")
    backup.start(nodes).settle()
    time.sleep(5)
    is_whole = backup.records(job) == records
    found = f"unreadable: {unreadable}; move: {brief(moved)}; the back-up had {had} files of chunks, and has {files()}"
    say(found)
    backup.kill()
    return None if is_whole else found


def story(folder):
    live = Cluster(folder / "live", etcd=(0,)).start(range(2)).settle()
    live.must("delete", live.finish(gyre_job(folder)))  # so that the notes have more than one line
    job = live.finish(gyre_job(folder))  # each of two nodes has all of it
    records = need(live.records(job), "read")
    live.start([2]).settle()
    backups = [Cluster(folder / f"backup{nth}", copy_of=live.file) for nth in range(3)]
    for backup in backups:
        copy(live, [0], backup)
    live.must("delete", job)
    need(until(lambda: not list(live.root.glob(f"*/{job}*")), 20), "the job's files stay")
    need(until(lambda: len(list(live.root.glob("*/deleted.jobs"))) == 3, 20), "the deletion is not noted")
    live.kill()
    for backup in backups:
        copy(live, [1, 2], backup)
    need(not attempt(backups[0], job, records, None), "the control failed")
    found = [attempt(backups[1], job, records, f"0/{job}.job"), attempt(backups[2], job, records, "2/deleted.jobs")]
    return " | ".join(filter(None, found))


run(story)

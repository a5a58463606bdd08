"""A back-up of a cluster of `up` erases a job that it holds whole, if the job was deleted during the copying.

The job is done before the copying begins, and is deleted when only the last node's folder is left to copy. `move --backup` refuses
the copy, and says to run `up` on it. That removes the job's last copies, without a word. In the control the job is deleted just
after the copying.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one deleted once its files were copied).
Cause: only `move --backup` calls keep_done_jobs, the fix of keeper-01, and move_cluster (src/deploy/move.cpp) refuses clusters of
`up`. `up` has no way to open a back-up, so the last folder's note of the deletion reaches all the others.
"""

import time

from ops_lib import brief, gyre_job, need, run, say, sh, tw


def must(*arguments):
    result = tw(*arguments)
    need(result.returncode == 0, f"{arguments[0]}: {brief(result)}")
    return result.stdout


def attempt(folder, is_during):
    live, backup = folder / "live", folder / "backup"
    (backup / "nodes").mkdir(parents=True)
    must("up", "--dir", live, "--nodes", 4, "--threads", 1)
    ask = lambda where, *words: (*words, "--cluster", where / "cluster.toml")
    files = lambda: len(list(backup.glob(f"nodes/*/data/{job}*.chunks")))
    job = must(*ask(live, "submit", gyre_job(folder))).strip()
    must(*ask(live, "wait", job))
    records = must(*ask(live, "read", job))
    sh(f"cp -a {live}/*.toml {live}/etcd {backup}; cp -a {live}/nodes/[012] {backup}/nodes")
    if is_during:
        must(*ask(live, "delete", job))
    sh(f"cp -a {live}/nodes/3 {backup}/nodes")
    if not is_during:
        must(*ask(live, "delete", job))
    must("down", "--dir", live)
    had = need(files(), "the back-up has no chunks")
    moved = tw(*ask(backup, "move", "--backup", "--data", backup / "nodes", "--etcd", "127.0.9.1:5400", "--nodes", 4))
    say("move --backup:", brief(moved))
    must("up", "--dir", backup, *(["--backup"] if "--backup" in must("up", "--help") else []))
    time.sleep(5)
    read = tw(*ask(backup, "read", job))
    found = f"the back-up had {had} files of the job's chunks, and has {files()} once opened; read: {brief(read)}"
    must("down", "--dir", backup)
    say("deleted during the copying:" if is_during else "control:", found)
    return None if read.stdout == records else found


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)

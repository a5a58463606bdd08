"""Deleting a job in a hard-linked copy of `up`'s folder erases it from the original, and the other way round.

The cluster is down while `cp -al` copies it. One of the two folders is brought up, the job is deleted there, and it is brought down.
`up` on the other folder then removes every copy of the job. In the control the copy is made by `cp -a`.

Promises: P243 (a copied cluster folder loses no data), P186 and P253 (a back-up holds even a job that is deleted later), P203.
docs/moving.md allows back-ups of hard links, and `move --backup` tells a user of `up` to copy the folder and run `up` on that.
Cause: nodes give their papers files of their own before they append, but start_etcd (src/deploy/local_cluster.cpp) starts etcd on a
log and a database that have other names. etcd writes both in place, so the other folder gets the deletion.
"""

import json
import time

from ops_lib import brief, gyre_job, need, run, say, sh, tw


def must(*arguments):
    result = tw(*arguments)
    need(result.returncode == 0, f"{arguments[0]}: {brief(result)}")
    return result.stdout


def attempt(folder, options, deleted_in, kept_in):
    folder.mkdir()
    ask = lambda name, *words: (*words, "--cluster", folder / name / "cluster.toml")
    files = lambda: len(list((folder / kept_in).glob(f"nodes/*/data/{job}*.chunks")))
    must("up", "--dir", folder / "original", "--nodes", 3, "--threads", 1)
    job = must(*ask("original", "submit", gyre_job(folder))).strip()
    must(*ask("original", "wait", job))
    records = must(*ask("original", "read", job))
    must("down", "--dir", folder / "original")
    sh(f"cp {options} {folder}/original {folder}/copy")
    must("up", "--dir", folder / deleted_in)
    must(*ask(deleted_in, "delete", job))
    must("down", "--dir", folder / deleted_in)
    had = need(files(), f"the {kept_in} has no chunks")
    must("up", "--dir", folder / kept_in)
    time.sleep(4)
    read = tw(*ask(kept_in, "read", job))
    healthy = json.loads(must(*ask(kept_in, "status", "--json")))["healthy"]
    found = f"cp {options}, deleted in the {deleted_in}: the {kept_in} had {had} files of chunks, and has {files()}; healthy: {healthy}; read: {brief(read)}"
    must("down", "--dir", folder / kept_in)
    say(found)
    return None if read.stdout == records else found


def story(folder):
    need(not attempt(folder / "control", "-a", "copy", "original"), "the control failed")
    found = [attempt(folder / "one", "-al", "copy", "original"), attempt(folder / "other", "-al", "original", "copy")]
    return " | ".join(filter(None, found))


run(story)

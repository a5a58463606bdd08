"""A back-up of hard links is taken of a running 0.11.0 cluster, and opened with this version, as when an upgrade is tried beside the old cluster.
The new cluster is healthy and serves the job. Then the job is deleted in the old cluster, and the new one erases it too, so it is gone from both.
The control copies the files. TIDEWRIGHT_0_11_0 must name the program of 0.11.0.

Promise: P253 (opened with `move --backup`, it is independent of the running cluster), P244; moving.md, "and with hard links".
Cause: src/deploy/move.cpp, LockedFolder::append unshares only the files that the move adds to. A folder that keeps its number keeps its linked
`deleted.jobs` and deeds, 0.11.0 appends to those in place, and Papers::on_listing reads them again.
"""

import os
import shutil
from pathlib import Path

from ops_lib import Cluster, gyre_job, need, older, run, say, until


def survives(folder, take):
    live = Cluster(folder / "live", binary=older("TIDEWRIGHT_0_11_0"))
    live.folders = {node: live.root / str(node) for node in range(3)}
    live.start(range(3)).settle()
    job = live.finish(gyre_job(folder))
    truth = need(live.records(job), "read")
    live.must("delete", live.finish(gyre_job(folder)))
    opened = Cluster(folder / "backup", copy_of=live.file)
    for node in range(3):
        (opened.root / str(node)).mkdir(mode=0o700)
        for file in filter(Path.is_file, live.data(node).iterdir()):
            take(file, opened.root / str(node) / file.name)
    opened.move([5, 6, 7], "--backup", data=True).start([5, 6, 7]).settle().await_health()
    need(opened.records(job) == truth, "the back-up never had the job")
    live.must("delete", job)
    opened.stop()  # it would also notice by itself, at its next listing
    opened.start([5, 6, 7]).settle()
    is_lost = until(lambda: opened.call("status", job).returncode == 2, 6)
    say(take.__name__, opened.health(), "files of chunks:", len(list(opened.root.glob("*/*.chunks"))))
    need(is_lost or opened.records(job) == truth, "the job is neither denied nor readable")
    opened.kill()
    live.kill()
    return not is_lost


def story(folder):
    need(survives(folder / "copies", shutil.copy2), "the control failed")
    if not survives(folder / "links", os.link):
        return "a deletion in the old cluster erased the job from the back-up that had been opened"


run(story)

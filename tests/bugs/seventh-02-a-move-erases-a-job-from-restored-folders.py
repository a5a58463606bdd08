"""A job that was deleted by mistake is erased again from folders that were restored from a copy, by the list beside the cluster file.

The stopped cluster's file and folders are copied. Later the job is deleted. The cluster is stopped, the file and all the folders
are put back on the machines' own disks, and `move` gives them a new etcd. No disk and no etcd knows of the deletion, yet the
nodes erase the job as they start, and nothing says so. 0.11.0 brings it back. In the control the file is put back under another name.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one that is deleted later).
Cause: known_deletions (src/client/deletions.cpp) is sealed by the keys, which the copy of the cluster file shares.
move_cluster (src/deploy/move.cpp) writes the list into the new file, and Control::Parts buries every job in it.
"""

import shutil

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def copy_files(source, target):
    target.mkdir(mode=0o700, parents=True)
    for path in source.iterdir():
        if path.is_file():
            shutil.copy2(path, target)


def attempt(folder, name):
    cluster = Cluster(folder / "live", etcd=(0,)).start(range(3)).settle()
    job = cluster.finish(gyre_job(folder))
    whole = need(cluster.await_health().records(job), "read")
    cluster.stop()
    for node in range(3):
        copy_files(cluster.data(node), folder / "copy" / str(node))
    shutil.copy2(cluster.file, folder / "copy")
    cluster.start(range(3)).settle().must("delete", job)
    cluster.stop()
    for node in range(3):
        shutil.rmtree(cluster.data(node))
        (folder / "copy" / str(node)).rename(cluster.data(node))
    cluster.file = (folder / "copy" / "cluster.toml").replace(cluster.file.with_name(name))
    cluster.move(range(3), members=1).start(range(3)).settle()
    is_whole = until(lambda: cluster.records(job, 20) == whole, 10, 1)
    left = len(list(cluster.root.glob(f"*/{job}*.chunks")))
    say(f"put back as {name}: whole: {is_whole}; files of chunks left: {left};", brief(cluster.call("status", job)))
    cluster.kill()
    return None if is_whole else f"the restored job is gone, and {left} of its files of chunks are left"


def story(folder):
    need(not attempt(folder / "control", "restored.toml"), "the control failed")
    return attempt(folder / "fault", "cluster.toml")


run(story)

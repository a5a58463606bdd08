"""Once a running cluster's file has made way for a new cluster's, its `backup` fails, and its `restore` writes to the other's disks.

The operator renames cluster.toml to old.toml, and founds the next cluster under the usual name, to bring the jobs across. The old nodes run
on, and `read --cluster old.toml` works. `backup --cluster old.toml` exits 1 after a minute, however often it is run: "no living node has some
of its results". In the control the file is only renamed, and `backup` copies by itself.

Promises: P434 (`backup` copies every done job), P370.

Cause: errand_runner (src/backup/errands.cpp) opens the cluster file anew by its path for each errand, and does not compare it with the one
that the node started with. The other cluster has no such job, which the errand reports as bad input, so Workforce::copy does not fall back.
make_scribe (src/cli/cluster_commands.cpp) does the same for `export --parallel`.
"""

from concurrent.futures import ThreadPoolExecutor

from ops_lib import Cluster, brief, gyre_job, need, run, say


def story(folder):
    old = Cluster(folder, etcd=(0,)).start(range(2)).settle()
    kept, gone = old.finish(gyre_job(folder)), old.finish(gyre_job(folder, count=500))
    old.file = old.file.rename(folder / "old.toml")
    say("control:", brief(old.must("backup", folder / "control")))
    old.must("delete", gone)

    new = Cluster(folder, etcd=(10,)).start([10, 11]).settle()
    need(old.records(kept), "the old cluster cannot be read")
    lines = [("backup", folder / "saved", kept), ("restore", folder / "control", gone)]
    saved, restored = ThreadPoolExecutor().map(lambda line: old.call(*line, timeout=95), lines)
    say("backup:", brief(saved), saved.stderr.splitlines()[:1])
    say("restore:", brief(restored), restored.stderr.splitlines()[:1])
    strays = [path.name for node in (10, 11) for path in new.data(node).glob("*.chunks")]
    say("chunks on the new cluster's disks, which has had no job:", strays)
    if saved.returncode != 0 or restored.returncode != 0 or strays:
        return f"backup exited {saved.returncode}, restore {restored.returncode}, and the other cluster got {len(strays)} files"


run(story)

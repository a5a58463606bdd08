"""After a job with many shards is deleted, the coordinator is deaf for a while: a cancelled job reads short, and exits 0.

Three nodes hold a done job of 200,000 small shards, and a fourth joins. A second job runs, the first is deleted, and the
second is cancelled, with exit 0. `read` then gives a part of what is stored, with exit 0 and no warning.
Later the same `read` gives it all. There is no fault. The control is the same without the deletion.

Promises: P44 (`cancel` keeps what was stored, and a read awaits the rest or says so), P48 (`steps` and `stored_bytes` are exact).

Cause: InventoryFeed (src/control/inventory_feed.cpp) tells of an erased job shard by shard, 1,024 in a report, and all later
news of chunks and deeds waits behind that. Nodes::on_inventory leaves such a node `ready`, with no backlog, so
Desk::locate_chunks passes its old catalog off as confirmed and whole. If all nodes are behind, `cancel` and `submit` exit 1.
"""

import time

from stress_lib import Cluster, brief, gyre_job, need, run, say, until

SHARDS = 200_000


def must(result):
    need(result.returncode == 0, f"{result.args[1]}: {brief(result)}")
    return result


def trial(cluster, path, deleted):
    """Returns the share of its stored records that a job gives just after `cancel`. A read that warns counts as whole."""
    job = cluster.submit(path, "field.interval=100000.0", "tuning.leg_steps=50000", "tuning.shard_size=10")
    if deleted:
        must(cluster.call("delete", deleted))
    stored = lambda: sum(file.stat().st_size for file in cluster.folder.glob(f"data*/{job}*.chunks"))
    need(until(lambda: stored() > 200_000, 20), "the job stores nothing")
    cancelled = cluster.call("cancel", job)
    first = cluster.call("read", job)
    say(f"cancel: {brief(cancelled)} read: {brief(first)} healthy: {cluster.status().get('healthy')}")
    # A job is done only once all its holders have been heard to the end.
    probe = gyre_job(cluster.folder, "probe", count=600, end=0.1)
    need(until(lambda: cluster.call("submit", probe).returncode == 0, 60), "no job is taken")
    cluster.finish(probe, "tuning.shard_size=10", seconds=90)
    now, later = (result.stdout.count("\n") - 1 for result in (first, must(cluster.call("read", job))))
    say(f"{now} records just after `cancel`, and {later} later")
    return 1 if first.returncode != 0 or "warning" in first.stderr else now / need(later, "nothing was kept")


def story(folder):
    cluster = Cluster(folder / "cluster").start(range(3)).settle()
    large = cluster.finish(gyre_job(folder, "large", SHARDS, 0.01, 0.01), "tuning.shard_size=1", seconds=150)
    cluster.start([3]).settle()
    time.sleep(2)
    path = gyre_job(folder, "long", count=240, end=2e6, every=100.0)
    need(trial(cluster, path, None) > 0.8, "even the control read short")
    share = trial(cluster, path, large)
    if share <= 0.8:
        return f"a read of a cancelled job gave {share:.0%} of its stored records, with exit 0 and no warning"


run(story)

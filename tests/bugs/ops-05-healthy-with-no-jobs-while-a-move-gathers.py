"""A moved cluster says `healthy: true`, `chunks_missing: 0` and "No jobs." while every holder of its results is still away.

After `move --nodes 6`, only the three new machines have started. `status` lists three nodes, none absent, no job and no warning,
and `tidewright_cluster_healthy` is 1. At that very time `status ID` says "the nodes are still telling which jobs they hold".
It stays healthy if the others never come. The control starts all six: then healthy comes only with the job.

Promise: P175, P212 (0 if a count of chunks is unknown), P213 (counts are null until counted), P50 (the absent nodes).
Cause: Desk::cluster (control/coordinator/desk.cpp) tells of trouble only if a deed has been seen. It ignores
outlook_.gathering and the move's count of nodes, and Health::of (control/health.cpp) finds nothing wrong with no jobs.
"""

from ops_lib import *


def attempt(folder, nodes):
    cluster = Cluster(folder).start(range(3)).settle()
    job = cluster.finish(gyre_job(folder))
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start(nodes).settle()
    time.sleep(10)
    told = cluster.status()
    metric = [
        line
        for line in cluster.call("status", "--prometheus").stdout.splitlines()
        if line.startswith("tidewright_cluster_healthy")
    ]
    say(f"{len(nodes)} of 6 nodes:", cluster.health(), "chunks_missing", told.get("chunks_missing"), metric)
    cluster.kill()
    return told.get("healthy") and job not in [each["id"] for each in told["jobs"]]


def story(folder):
    need(not attempt(folder / "control", range(6)), "the control failed")
    if attempt(folder / "late", [3, 4, 5]):
        return (
            "healthy, with no jobs and no warning, while 3 of the move's 6 nodes and every copy of a done job are away"
        )


run(story)

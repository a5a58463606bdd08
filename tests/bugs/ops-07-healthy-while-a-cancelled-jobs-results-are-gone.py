"""The cluster is healthy while stored chunks of a cancelled job have no living copy.

A job is cancelled with its first leg stored twice. Four of seven nodes die, and with them both copies of some chunks, which are
never traced again. Once the other chunks have been copied, `status` has no warning, both counts are 0, and `read` exits 0 with
fewer records. With one copy left the cluster was unhealthy; with none it is healthy, so nothing tells the operator that the
absent machines hold the only copies. The control loses one node, and is healthy again with every record.

Promise: P175 (not healthy while chunks have too few copies), P44 and P216 (a cancelled job keeps what was stored).
Cause: Supervisor::status(census) (control/coordinator/supervisor.cpp) counts missing chunks only if the job is done, and
Catalog::refresh leaves legs with no copy out of legs_short. The record of the job's end says how much was stored, but
Supervisor::status() overwrites that with what is left.
"""

from ops_lib import *


def attempt(folder, lost):
    cluster = Cluster(folder).start(range(7)).settle()
    file, _ = slow_job(folder, count=1400)
    job = cluster.submit(file, "tuning.shard_size=25")
    need(until(lambda: cluster.status(job).get("stored_until", 0) >= 0.25, 60), "nothing was stored")
    cluster.must("cancel", job)
    cluster.await_health()
    before = len(cluster.must("read", job).stdout.splitlines())
    cluster.kill(lost)
    need(until(lambda: cluster.ready() == 7 - len(lost), 20), "the nodes were not missed")
    healthy = until(lambda: cluster.status().get("healthy"), 40)
    read = cluster.call("read", job)
    after = len(read.stdout.splitlines())
    say(
        f"{len(lost)} lost:",
        cluster.health(),
        f"read exits {read.returncode} with {after} of {before} lines; verify:",
        brief(cluster.call("verify", job)),
    )
    cluster.kill()
    return healthy, after, before


def story(folder):
    healthy, after, before = attempt(folder / "control", [6])
    need(healthy and after == before, "the control failed")
    healthy, after, before = attempt(folder / "four", [3, 4, 5, 6])
    need(after < before, "no chunk lost both copies")
    if healthy:
        return f"healthy, with no warning, while only {after} of a cancelled job's {before} stored lines have a living copy"


run(story)

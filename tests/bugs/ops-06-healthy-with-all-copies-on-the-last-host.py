"""With one of two hosts lost, and every copy on the other, the cluster calls itself healthy, unless the zones were named.

"A node that names none has its host as its zone", and "the cluster is unhealthy until another zone is back". Host A has three
nodes and host B two, with no `--zone`. B dies. The copies are made again on A alone, and `status` then has no warning and
`healthy: true`. The control gives the same nodes `--zone A` and `--zone B`, and stays unhealthy.

Promise: P212 (0 if only one of several zones is alive), P219, P221.
Cause: is_down_to_one_zone (control/health.cpp) compares Spread::zones, which Ring::Ring (store/holders.cpp) does not count
unless some node names a zone; and it expects back only absent nodes that named one.
"""

from ops_lib import *


def attempt(folder, named):
    cluster = Cluster(folder)
    for host, nodes in {"A": [0, 1, 2], "B": [3, 4]}.items():
        cluster.start(nodes, "--host", host, *(["--zone", host] if named else []))
    job = cluster.settle().finish(gyre_job(folder))
    cluster.await_health().kill([3, 4])
    need(until(lambda: cluster.ready() == 3, 20), "the nodes were not missed")
    cluster.must("wait", job, "--timeout", 60)
    healthy = until(lambda: cluster.status().get("healthy"), 10)
    say("zones named:" if named else "hosts only:", cluster.health())
    cluster.kill()
    return healthy


def story(folder):
    need(not attempt(folder / "control", True), "the control was healthy")
    if attempt(folder / "hosts", False):
        return "healthy, with no warning, though one of two hosts (and so zones) is dead and every copy is on the other"


run(story)

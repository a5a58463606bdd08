"""After a stop of all nodes, `drain --zone` passes over the zone's nodes that are not back yet, and exits 0.

Zone a has three nodes, and zone b three. All stop, and all but nodes 4 and 5 start again. `drain --zone b` drains node 3 alone, and exits
0. Nodes 4 and 5 then come back as serving, and take copies of the next job, though their zone was called safe to stop. In the control the
two are absent as well, but the others were never stopped: `drain` then waits for them.

Promises: P228 (`drain` waits, and says why, if the node is absent), P226 (a drained node takes no new copies), and its help: "All the
nodes of this zone", "Exits 0 only when they are safe to stop".

Cause: a node's zone is kept only in the view, and not in the roster. chosen() in src/cli/departures.cpp takes a node whose zone is
unknown for one of another zone. `drain --undo --zone` and `forget --zone` choose in the same way.
"""

from ops_lib import Cluster, brief, gyre_job, need, run, say, until

LATE = [4, 5]


def start(cluster, nodes):
    for node in nodes:
        cluster.start([node], "--zone", "a" if node < 3 else "b")
    return cluster


def attempt(folder, stops_all):
    cluster = start(Cluster(folder, etcd=(0,)), range(6)).settle()
    cluster.finish(gyre_job(folder))
    cluster.stop(None if stops_all else LATE)
    start(cluster, range(4) if stops_all else [])
    need(until(lambda: cluster.ready() == 4, 40), "the four nodes are not ready")
    drained = cluster.call("drain", "--zone", "b", "--timeout", 15)
    say("after a stop of all:" if stops_all else "control:", brief(drained), drained.stdout.split("\n"))
    start(cluster, LATE).settle()
    job = cluster.finish(gyre_job(folder, count=20000))
    takers = [node for node in range(3, 6) if any(cluster.data(node).glob(f"{job}-*.chunks"))]
    say("nodes of zone b that took copies of the next job:", takers)
    cluster.kill()
    return drained.returncode, takers


def story(folder):
    need(attempt(folder / "control", False) == (1, []), "the control did not wait for the absent nodes")
    code, takers = attempt(folder / "stopped", True)
    if code == 0 and takers:
        return f"`drain --zone b` exited 0, but nodes {takers} of that zone were not drained, and took new copies"


run(story)

"""etcd's disks are lost while the nodes that keep a done job's deed and results are down. The other nodes have noted that the job was done, and
`status ID` says that it has ended and that no living node has it. Yet `status` lists no such job, warns of nothing, and calls the cluster healthy.
The control keeps etcd's disks, with the same results out of reach, and lists the job.

Promises: P175 (not healthy while chunks have too few copies), P211, P212.
Cause: src/control/coordinator/desk.cpp, Desk::cluster asks only Deeds::is_any_returning. That is false for a job that only witnesses know
(Deeds::best), though Desk::try_to_answer knows the case by is_on_a_living_node.
"""

import shutil
import time

from ops_lib import Cluster, brief, gyre_job, need, run, say, until


def is_called_healthy(folder, loses_etcd):
    cluster = Cluster(folder).start(range(9)).settle()
    job = cluster.finish(gyre_job(folder, count=20, end=0.1), "tuning.shard_size=1000")
    deeds = {node: cluster.data(node) / f"{job}.job" for node in range(9)}
    need(until(lambda: all(path.exists() for path in deeds.values()), 10), "not all nodes noted the end")
    time.sleep(1)
    cluster.kill()
    sizes = {node: path.stat().st_size for node, path in deeds.items()}
    witnesses = [node for node in range(3, 9) if sizes[node] < max(sizes.values()) / 2]
    need(witnesses, "every node keeps the whole deed")
    for node in range(3):
        for path in cluster.data(node).glob(f"{job}*"):
            path.unlink()
        if loses_etcd:
            shutil.rmtree(cluster.data(node))
    cluster.start([0, 1, 2, *witnesses]).settle()
    time.sleep(12)
    asked, health = cluster.call("status", job), cluster.health()
    say(folder.name, health, brief(asked))
    cluster.kill()
    need(asked.returncode != 2, "nobody knows of the job")
    return health["healthy"] and not health["jobs"]


def story(folder):
    need(is_called_healthy(folder / "control", False) is False, "the control failed")
    if is_called_healthy(folder / "lost", True):
        return "the cluster is healthy, though it knows of a done job that no living node has"


run(story)

"""One empty disk lets a member of etcd that was left behind go on, and confirmed work is undone.

Member 2 is away while member 1 rejoins, so 0 and 1 go on by --trust-etcd-disk. They confirm a deletion, a cancel and a new job.
Then node 1 loses its disk, and node 0 is away. Nodes 1 and 2 are started with the option: neither was restored from a copy.
They get a quorum on member 2's old log. The deleted job is served, the cancelled one is only paused, and the new one is denied.
That lasts until node 0 returns.
In the control node 1 keeps its disk. Without a member that was rejoining, the two rightly wait for node 0.

Promises: P39 (a member with an empty disk undoes no write, and one that has forgotten does not vote), P27, P44, P45.
Cause: has_all_of (src/deploy/etcd/start_rule.cpp) takes an empty or damaged log for proof that the partner has acknowledged nothing.
"""

import shutil
import time

from ninth_lib import TRUST, Cluster
from ops_lib import gyre_job, need, run, say, slow_job


def attempt(folder, wipe):
    cluster = Cluster(folder).start(range(3)).settle().await_health()
    quick, (slow, gate) = gyre_job(folder, count=50), slow_job(folder)
    deleted, cancelled = cluster.finish(quick, "copies=3"), cluster.submit(slow, "copies=3")
    cluster.restart_as_learner(1)
    cluster.kill()
    if not cluster.start_and_vote([0, 1], TRUST):
        return cluster.kill()
    cluster.settle().must("delete", deleted)
    cluster.must("cancel", cancelled)
    new = cluster.finish(quick)

    def look(when):
        told = [cluster.status(job) for job in (deleted, cancelled, new)]
        states = [each["reason"] if each["state"] == "error" else each["state"] for each in told]
        served = cluster.records(deleted, 30)
        say(f"{when}: the deleted, the cancelled and the new job are {states}; the first reads as {served}")
        facts = {
            "the deleted job is served": served,
            f"the cancelled job is {states[1]}": states[1] in ("paused", "running", "done"),
            "the new job is denied": "no job" in states[2],
        }
        return [f"{when}, {fact}" for fact, holds in facts.items() if holds]

    cluster.kill()
    gate.touch()
    if wipe:
        shutil.rmtree(cluster.data(1))
    wrong = []
    if cluster.start_and_vote([1, 2], TRUST):
        cluster.settle()
        time.sleep(5)
        wrong += look("without node 0")
    need(cluster.start_and_vote([0]), "node 0 did not come back")
    cluster.settle()
    time.sleep(15)
    wrong += look("with node 0 back")
    cluster.kill()
    return "; ".join(wrong)


def story(folder):
    need(not attempt(folder / "control", wipe=False), "the control failed")
    return attempt(folder / "trial", wipe=True)


run(story)

"""`status` says `healthy: true` in the same answer that shows a restarted node as present and not yet ready.

A node with some hundred MB is killed, its copies are made again, and it is started. While it rereads its disk, there is no warning.
An operator who restarts nodes one by one, and goes on whenever the cluster is healthy, is not held back. (The node is paused for
nine tenths of the time, so that its check is long enough to see.) The control asks as often with no restart.

Promise: P212 (0 if a restarted node has not checked its disk).
Cause: Health::of (control/health.cpp) never looks at NodeStatus::ready. It relies on jobs being uncounted, but
Supervisor::is_counted_ stays true once it is set, so that works only just after a new coordinator has begun.
"""

import threading

from ops_lib import *


def watch(cluster, seconds):
    """The values of `healthy` in answers that show a living node that is not ready."""
    seen, end = [], time.time() + seconds
    while time.time() < end:
        told = cluster.status()
        if any(node["standing"] != "absent" and not node["ready"] for node in told.get("nodes", [])):
            seen.append(told["healthy"])
    return seen


def story(folder):
    cluster = Cluster(folder).start(range(3)).settle().start([3]).settle()
    cluster.finish(gyre_job(folder, count=150000, every=0.01))
    need(not watch(cluster.await_health(), 2), "the control failed")
    cluster.kill([3])
    need(until(lambda: cluster.ready() == 3, 20), "the node was not missed")
    cluster.await_health(120).start([3])
    pid, over = cluster.running[3].pid, threading.Event()

    def slow_down():
        while not over.wait(0.005):
            send([pid], signal.SIGSTOP)
            time.sleep(0.045)
            send([pid], signal.SIGCONT)

    threading.Thread(target=slow_down, daemon=True).start()
    seen = watch(cluster, 10)
    over.set()
    say("MB held:", cluster.stored_mb())
    need(seen, "the check was too short to see")
    if any(seen):
        return f"healthy in {sum(seen)} of the {len(seen)} answers that showed a restarted node still checking its disk"


run(story)

"""A node of a done job is lost for good. Each coordinator then leads for two seconds, is paused until it has a successor, and is woken.
Five of six nodes and etcd are up nearly all the time, yet in 45 s no lost copy is made again. The control pauses nobody, and copies within seconds.

Promise: P32 (lost copies are made again), P15 (any node in any role may be paused, and the others do not wait).
Cause: src/control/coordinator/copies.cpp, the grace before a repair is timed in the coordinator's memory, and begins anew with each one.
"""

import signal
import time

from ops_lib import Cluster, gyre_job, need, run, say, send, until


def is_copied(folder, pauses):
    cluster = Cluster(folder).start(range(6)).settle()
    job = cluster.finish(gyre_job(folder), "tuning.shard_size=30")
    cluster.kill([5], wipe=True)

    def held():
        return sum(map(cluster.stored, range(5)))

    def coordinator():
        told = cluster.status()
        addresses = [node["address"] for node in told.get("nodes", []) if node["id"] == told["coordinator"]]
        return next((node for node in range(5) if cluster.address(node) in addresses), None)

    need(until(lambda: cluster.status(job).get("chunks_under_replicated"), 10), "the lost node had no needed copy")
    before, began, reigns = held(), time.time(), 0
    while held() == before and time.time() < began + 45:
        leader = coordinator()
        time.sleep(2 if reigns else 0.2)
        if pauses and leader is not None:
            send([cluster.running[leader].pid], signal.SIGSTOP)
            until(lambda leader=leader: coordinator() not in (None, leader), 15)
            send([cluster.running[leader].pid], signal.SIGCONT)
            reigns += 1
    grown = held() - before
    say(folder.name, f"{grown} bytes were copied in {time.time() - began:.0f} s, under {reigns} changes of coordinator")
    cluster.kill()
    return grown > 0


def story(folder):
    need(is_copied(folder / "control", False), "the control failed")
    if not is_copied(folder / "pauses", True):
        return "only copies stayed so for 45 s"


run(story)

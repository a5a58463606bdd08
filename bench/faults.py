"""What a benchmark can do to a cluster while it is timed."""

import contextlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ROOT, Job

KINDS = ("kill", "pause", "kill-and-pause", "slow", "wandering", "short-pauses", "readers", "small-job", "rivals")
READERS = 100


def wait_for_progress(cluster, job, over):
    """Returns once a third of the run is traced."""
    while not over.wait(0.25):
        if job.id and cluster.status(job)["share_done"] >= 1 / 3:
            return
    raise SystemExit("the fault missed the job")


def signal_all(pids, number):
    for pid in pids:
        os.kill(pid, number)


def kill(pids, cluster, job, over):
    wait_for_progress(cluster, job, over)
    signal_all(pids, signal.SIGKILL)


def stop_for_a_while(pids, over):
    signal_all(pids, signal.SIGSTOP)
    over.wait(30)
    signal_all(pids, signal.SIGCONT)


def pause(pids, cluster, job, over):
    wait_for_progress(cluster, job, over)
    stop_for_a_while(pids, over)


def kill_and_pause(pids, cluster, job, over):
    """Also pauses a tenth as many as it kills."""
    others = sorted({cluster.pid(node) for node in range(cluster.nodes)} - set(pids))
    paused = random.sample(others, max(len(pids) // 10, 1))
    kill(pids, cluster, job, over)
    stop_for_a_while(paused, over)


def throttle(pids):
    signal_all(pids, signal.SIGSTOP)
    time.sleep(0.09)
    signal_all(pids, signal.SIGCONT)
    time.sleep(0.01)


def slow(pids, _cluster, _job, over):
    """A tenth of the speed, from the moment of `submit`."""
    while not over.is_set():
        throttle(pids)


def in_turn(count, cluster, over):
    """Yields `count` pids and a dice, the same nodes in the same order in every run."""
    dice = random.Random(1)
    while not over.is_set():
        yield [cluster.pid(node) for node in dice.sample(range(cluster.nodes), count)], dice


def wandering(pids, cluster, _job, over):
    """Other nodes are slow every second."""
    for victims, _ in in_turn(len(pids), cluster, over):
        for _ in range(10):
            throttle(victims)


def short_pauses(pids, cluster, _job, over):
    """Every 3 s other nodes stop, for 0.3 to 2 s."""
    for victims, dice in in_turn(len(pids), cluster, over):
        pause_s = dice.uniform(0.3, 2)
        over.wait(3 - pause_s)
        signal_all(victims, signal.SIGSTOP)
        over.wait(pause_s)
        signal_all(victims, signal.SIGCONT)


def rivals(_pids, cluster, job, _over):
    """Two more of the same job run beside it."""
    for _ in range(2):
        cluster.call("submit", *job.arguments())


HARMS = {
    "rivals": rivals,
    "kill": kill,
    "pause": pause,
    "kill-and-pause": kill_and_pause,
    "slow": slow,
    "wandering": wandering,
    "short-pauses": short_pauses,
}


def read(cluster, job, over):
    """One client, which reads a single trajectory once a second. Returns how often it did."""
    reads, trajectories = 0, None
    while not over.wait(random.uniform(0.5, 1.5)):
        if job.id:
            trajectories = trajectories or cluster.status(job)["trajectories"]
            first = random.randrange(trajectories)
            cluster.call("read", job.id, "--ids", f"{first}:{first + 1}")
            reads += 1
    return reads


def trace_small_job(cluster):
    """10,000 particles for 1,600 steps, on a field of their own. Returns the seconds."""
    settings = ["particles.count=10000", "time.end=2", "field.cells=[64, 64, 64]"]
    small = Job(ROOT / "bench/workloads/vortices.toml", settings)
    seconds = cluster.trace(small)
    cluster.check(small, 10000)
    return seconds


def overtake(cluster, job, over):
    """Submits the small job once the large one has stored something."""
    while not job.id or cluster.status(job)["share_done"] == 0:
        if over.wait(0.25):
            raise SystemExit("the small job missed the large one")
    return {"small_behind_s": trace_small_job(cluster), "large_done_by_then": cluster.status(job)["share_done"]}


@contextlib.contextmanager
def during(kind, share, cluster, job):
    """Yields a dict, which holds any figures of its own afterwards."""
    report, over = {}, threading.Event()
    pids = [cluster.pid(node) for node in random.sample(range(cluster.nodes), max(round(share * cluster.nodes), 1))]
    if kind == "small-job":
        report["small_alone_s"] = trace_small_job(cluster)
    with ThreadPoolExecutor(READERS) as pool:
        if kind == "readers":
            tasks = [pool.submit(read, cluster, job, over) for _ in range(READERS)]
        elif kind == "small-job":
            tasks = [pool.submit(overtake, cluster, job, over)]
        else:
            tasks = [pool.submit(HARMS[kind], pids, cluster, job, over)] if kind in HARMS else []
        try:
            yield report
        finally:
            over.set()
    results = [task.result() for task in tasks]
    if kind == "small-job":
        report |= results[0]
    elif kind == "readers":
        report["reads"] = sum(results)

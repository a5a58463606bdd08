"""What a benchmark can do to a cluster while it is timed."""

import contextlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

KINDS = ("kill", "pause", "slow", "readers")
READERS = 100


def wait_for_progress(cluster, job, over):
    """Returns once a third of the run is stored. The public workloads run to time 30."""
    while not over.wait(0.25):
        if job.id and (cluster.status(job)["stored_until"] or 0) >= 10:
            return
    raise SystemExit("the fault missed the job")


def signal_all(pids, number):
    for pid in pids:
        os.kill(pid, number)


def kill(pids, cluster, job, over):
    wait_for_progress(cluster, job, over)
    signal_all(pids, signal.SIGKILL)


def pause(pids, cluster, job, over):
    wait_for_progress(cluster, job, over)
    signal_all(pids, signal.SIGSTOP)
    over.wait(30)
    signal_all(pids, signal.SIGCONT)


def slow(pids, _cluster, _job, over):
    """A tenth of the speed, from the moment of `submit`."""
    while not over.is_set():
        signal_all(pids, signal.SIGSTOP)
        time.sleep(0.09)
        signal_all(pids, signal.SIGCONT)
        time.sleep(0.01)


def read(cluster, job, over):
    """One client, which reads a single trajectory once a second."""
    took = []
    while not over.wait(random.uniform(0.5, 1.5)):
        if job.id:
            first, began = random.randrange(393216), time.monotonic()
            cluster.call("read", job.id, "--ids", f"{first}:{first + 1}")
            took.append(time.monotonic() - began)
    return took


@contextlib.contextmanager
def during(kind, share, cluster, job):
    """Yields a dict, which holds any figures of its own afterwards."""
    report, over = {}, threading.Event()
    pids = [cluster.pid(node) for node in random.sample(range(cluster.nodes), max(round(share * cluster.nodes), 1))]
    with ThreadPoolExecutor(READERS) as pool:
        if kind == "readers":
            tasks = [pool.submit(read, cluster, job, over) for _ in range(READERS)]
        else:
            harm = {"kill": kill, "pause": pause, "slow": slow}.get(kind)
            tasks = [pool.submit(harm, pids, cluster, job, over)] if harm else []
        try:
            yield report
        finally:
            over.set()
    took = sorted(seconds for task in tasks for seconds in task.result() or [])
    if took:
        report |= {"reads": len(took), "read_p99_ms": 1000 * took[len(took) * 99 // 100]}

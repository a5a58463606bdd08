"""A small job on 1,000 processes. It needs the whole machine, so `make test` runs it alone."""

import os
import random
import signal
import time

import pytest
from harness import GatedJob

NODES = 1000
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 24 or MEMORY_GIB < 60, reason="needs 24 cores and 60 GiB")
def test_a_tenth_are_killed_and_a_hundredth_paused(start_cluster, tmp_path):
    cluster = start_cluster(NODES, field_memory="8MiB")
    job = GatedJob(tmp_path, last_leg_us=50_000)
    # So small a job would otherwise take few of the nodes, and the faults would miss it.
    job.file.write_text(job.file.read_text().replace("[tuning]", f"[tuning]\npool_nodes = {NODES}"))
    job_id = job.start(cluster)

    victims = random.Random(1).sample(cluster.pids(), NODES // 10 + NODES // 100)
    killed, paused = victims[: NODES // 10], victims[NODES // 10 :]
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    assert cluster.status(job_id)["state"] != "done", "the faults missed the job"
    job.let_through()
    time.sleep(30)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)

    reference = job.reference()
    assert cluster.wait(job_id)["digest"] == reference.digest
    assert cluster.read(job_id) == reference.csv
    cluster("verify", job_id)

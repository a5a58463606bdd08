"""A client does not hold a pause of its own against the cluster."""

import os
import signal
import subprocess
import time

from harness import BINARY, write_job


def test_a_client_that_was_paused_before_any_answer_asks_on(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = cluster.trace(write_job(tmp_path))
    silent = cluster.pids() + cluster.etcd_pids()
    try:
        for pid in silent:
            os.kill(pid, signal.SIGSTOP)
        waiter = subprocess.Popen(
            [BINARY, "wait", job_id, "--cluster", cluster.file], stderr=subprocess.PIPE, text=True
        )
        time.sleep(1)
        waiter.send_signal(signal.SIGSTOP)
        time.sleep(5)
        waiter.send_signal(signal.SIGCONT)
    finally:
        for pid in silent:
            os.kill(pid, signal.SIGCONT)
    complaint = waiter.communicate(timeout=60)[1]
    assert waiter.returncode == 0, complaint

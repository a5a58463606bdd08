import os
import resource
import signal

from harness import until


def test_a_node_names_the_signal_that_ends_it_though_no_job_is_to_blame(start_cluster):
    cluster = start_cluster(2)
    resource.prlimit(cluster.pid(1), resource.RLIMIT_CORE, (0, 0))
    os.kill(cluster.pid(1), signal.SIGBUS)
    log = cluster.node_folder(1) / "log"
    until(lambda: f"SIGBUS from process {os.getpid()}" in log.read_text(), "it says why it ends")

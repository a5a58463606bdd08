import os
import resource
import signal

from harness import until
from test_deploy import is_running


def test_a_node_names_the_signal_that_ends_it_though_no_job_is_to_blame(start_cluster):
    cluster = start_cluster(2)
    resource.prlimit(cluster.pid(1), resource.RLIMIT_CORE, (0, 0))
    os.kill(cluster.pid(1), signal.SIGBUS)
    log = cluster.node_folder(1) / "log"
    until(lambda: f"SIGBUS from process {os.getpid()}" in log.read_text(), "it says why it ends")


def test_and_so_it_does_for_a_signal_that_is_no_crash(start_cluster):
    names = {signal.SIGTERM: "SIGTERM", signal.SIGUSR1: "SIGUSR1", signal.SIGRTMIN: f"signal {signal.SIGRTMIN:d}"}
    cluster = start_cluster(len(names))
    for node, (number, name) in enumerate(names.items()):
        os.kill(pid := cluster.pid(node), number)
        until(lambda pid=pid: not is_running(pid), "it ends")
        assert f"{name} from process {os.getpid()}" in (cluster.node_folder(node) / "log").read_text()

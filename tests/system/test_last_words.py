import contextlib
import os
import resource
import select
import signal
import subprocess

import pytest
from harness import BINARY, until
from ports import free_ports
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


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1, signal.SIGBUS], ids=lambda number: number.name)
def test_a_log_that_nobody_reads_does_not_keep_a_node_from_ending(start_cluster, tmp_path, number):
    cluster, (reader, writer) = start_cluster(2), os.pipe()
    line = [BINARY, "node", "--cluster", cluster.file, "--data", tmp_path / "stalled", "--threads", "1"]
    node = subprocess.Popen([*line, "--listen", f"127.0.0.1:{free_ports(1)[0]}"], stderr=writer)
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)  # the node's end still blocks
    try:
        resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
        until(lambda: len(cluster.status()["nodes"]) == 3, "it has joined")
        while select.select([reader], [], [], 3)[0] and os.read(reader, 65536):
            pass  # until it has nothing more to say
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
        node.send_signal(number)
        assert node.wait(60) == (0 if number == signal.SIGTERM else -number)
    finally:
        node.kill()
        node.wait()
        for descriptor in (reader, writer, filler):
            os.close(descriptor)

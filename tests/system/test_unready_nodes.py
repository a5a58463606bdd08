"""`up` and `move` name nodes that are there, but cannot be spoken with."""

import os
import signal
import subprocess

import pytest
from harness import BINARY, PATIENCE_S, Cluster, tidewright, until, write_job
from ports import free_ports


@pytest.fixture
def other_version(tmp_path):
    """The program, with another number for its protocol."""
    content, version = BINARY.read_bytes(), tidewright("--version").stdout.split()[-1].encode() + b"/"
    assert version in content
    (program := tmp_path / "tidewright").write_bytes(content.replace(version, b"9" + version[1:]))
    program.chmod(0o755)
    yield program
    program.unlink()


def test_up_names_what_is_paused_and_starts_the_rest(start_cluster):
    cluster = start_cluster(3)
    paused, member, killed = cluster.pid(1), cluster.etcd_pids()[0], cluster.pid(2)
    os.kill(paused, signal.SIGSTOP)
    os.kill(killed, signal.SIGKILL)
    assert f"`kill -CONT {paused}`" in tidewright("up", "--dir", cluster.folder, expect=1).stderr
    assert cluster.pid(2) != killed
    os.kill(paused, signal.SIGCONT)
    os.kill(member, signal.SIGSTOP)
    assert f"`kill -CONT {member}`" in tidewright("up", "--dir", cluster.folder).stderr


def test_up_starts_nothing_beside_nodes_of_another_version(start_cluster, other_version):
    cluster = start_cluster(2)
    os.kill(killed := cluster.pid(1), signal.SIGKILL)
    line = [other_version, "up", "--dir", cluster.folder]
    done = subprocess.run(line, capture_output=True, text=True, timeout=60, check=False)
    assert (done.returncode, cluster.pid(1)) == (1, killed)
    assert "run `tidewright down` first" in done.stderr


def test_a_move_is_refused_while_a_node_of_another_version_runs(tmp_path, other_version):
    cluster, (member, address) = Cluster(tmp_path), (f"127.0.0.1:{port}" for port in free_ports(2))
    cluster("init", "--etcd", member)
    before, log = cluster.file.read_bytes(), tmp_path / "log"
    options = ["--cluster", cluster.file, "--data", tmp_path / "0", "--listen", address, "--threads", "1", "--log", log]
    with subprocess.Popen([other_version, "node", *options]) as node:
        try:
            until(lambda: list(tmp_path.glob("0/*.disk")), "the node runs")
            assert "is running" in cluster("move", "--etcd", address, "--nodes", 2, expect=1).stderr
        finally:
            node.kill()
    assert cluster.file.read_bytes() == before


def test_a_client_of_another_version_is_refused_and_names_both(start_cluster, tmp_path, other_version):
    cluster = start_cluster(2)
    job, version = cluster.trace(write_job(tmp_path)), tidewright("--version").stdout.split()[-1]
    line = [other_version, "delete", job, "--cluster", cluster.file]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 1
    assert f"runs Tidewright {version}/" in done.stderr and f"this program is 9{version[1:]}/" in done.stderr
    assert cluster.wait(job)["state"] == "done"

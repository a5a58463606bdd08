"""No command takes what it happens to know, of jobs, zones, folders or the cluster's file, for the whole truth."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
import tidewright as tw
from harness import BINARY, until, write_job
from test_moving_safely import nodes  # noqa: F401


def test_python_takes_no_list_of_jobs_that_etcd_does_not_confirm(tmp_path, start_cluster):
    cluster = start_cluster(2)
    job = cluster.trace(write_job(tmp_path))
    assert [each.id for each in tw.Cluster(cluster.file).jobs()] == [job]
    for pid in cluster.etcd_pids():
        os.kill(pid, signal.SIGKILL)
    until(lambda: cluster.status()["trouble"], "etcd is missed")
    assert [each["id"] for each in cluster.status()["jobs"]] == [job]
    with pytest.raises(tw.TidewrightError, match="may not know all its jobs"):
        tw.Cluster(cluster.file).jobs()


def test_a_zone_is_not_drained_while_a_node_may_be_in_it(nodes, monkeypatch):  # noqa: F811
    cluster = nodes(4).init()
    line = cluster.line
    monkeypatch.setattr(cluster, "line", lambda node: [*line(node), "--zone", "aabb"[node]])
    cluster.start()
    for process in cluster.running.values():
        process.send_signal(signal.SIGSTOP)  # so that none takes the lead and passes the zones on
    cluster.kill()
    cluster.start(0, 1, 2)
    assert f"the zone of {cluster.addresses[3]} is not known" in cluster("drain", "--zone", "b", expect=1).stderr
    assert not cluster.draining()
    cluster.start(3)
    assert cluster("drain", "--zone", "b").stdout.count("safe to stop") == 2


def test_nodes_serve_their_own_cluster_when_another_takes_its_path(tmp_path, nodes):  # noqa: F811
    cluster, other = nodes().init().start(), nodes(name="other").init()
    job = cluster.trace(write_job(tmp_path))
    path = cluster.file
    cluster.file = path.rename(tmp_path / "old.toml")
    other.file.rename(path)
    assert "copies by itself" not in cluster("backup", tmp_path / "saved").stderr
    cluster("export", job, "--parallel", "-o", tmp_path / "out.zarr")


def test_overlapping_back_ups_list_each_others_jobs(cluster, tmp_path):
    earlier, one, other = (cluster.trace(write_job(tmp_path)) for _ in range(3))
    place, trace = tmp_path / "saved", tmp_path / "trace"
    cluster("backup", place, earlier)
    entry = next(place.glob(f"{earlier}-*/job"))
    pause = ["strace", "-f", "-o", trace, "-P", entry, "-e", "trace=openat", "-e", "inject=openat:signal=STOP:when=1"]
    with subprocess.Popen([*pause, BINARY, "backup", place, one, "--cluster", cluster.file]) as first:
        try:
            until(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), "the first is paused")
            cluster("backup", place, other)
        finally:
            for child in Path(f"/proc/{first.pid}/task/{first.pid}/children").read_text().split():
                os.kill(int(child), signal.SIGCONT)
    assert first.returncode == 0
    assert cluster("restore", place).stdout.count("already there") == 3
